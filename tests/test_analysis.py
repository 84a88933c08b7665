"""report, stragglers and diff on traces that went through the real pipeline."""

import json
import re
import shlex

import numpy as np
import pytest


def simulate(laggard, pattern, *flags, steps=200):
    laggard("simulate", "--pattern", pattern, "--ranks", 256, "--hosts", 8, "--steps", steps, "--seed", 5,
            "--planted", f"{pattern}.jsonl", "--out", f"{pattern}.lag", *flags)
    return [json.loads(line) for line in (laggard.folder / f"{pattern}.jsonl").read_text().splitlines()]


@pytest.fixture(scope="module")
def tidewater(module_laggard):
    return module_laggard, simulate(module_laggard, "tidewater")


@pytest.mark.parametrize("pattern, kind", [("slow-host", "slow_host"), ("drift", "drift"), ("front", "front"),
                                           ("hotspots", "overloaded")])
def test_the_report_names_what_was_planted(laggard, pattern, kind):
    planted = simulate(laggard, pattern)[0]
    finding = laggard.json("report", f"{pattern}.lag")[0]["findings"][0]
    assert finding["kind"] == kind
    if pattern != "front":
        assert finding["ranks"] and set(finding["ranks"]) <= set(planted["ranks"])


def test_every_planted_straggler_is_found_with_its_excess(tidewater):
    laggard, planted = tidewater
    episodes = laggard.json("stragglers", "tidewater.lag")
    assert [e["excess_ns"] for e in episodes] == sorted((e["excess_ns"] for e in episodes), reverse=True)
    found = {(e["first_step"], rank, e["region"]): e for e in episodes for rank in e["ranks"]}
    assert len(planted) > 30
    for event in planted:
        episode = found[event["first_step"], event["ranks"][0], event["region"]]
        assert episode["excess_ns"] == pytest.approx(event["excess_ns"], rel=0.1)


def test_stragglers_take_a_selection(tidewater):
    laggard, _ = tidewater
    everything = laggard.json("stragglers", "tidewater.lag")
    region = everything[0]["region"]
    assert laggard.json("stragglers", "tidewater.lag", "--top", 2) == everything[:2]
    selected = laggard.json("stragglers", "tidewater.lag", "--steps", "64-127", "--ranks", "0-127", "--regions", region)
    assert selected == [
        e for e in everything if 64 <= e["first_step"] < 128 and e["ranks"][0] < 128 and e["region"] == region]


def test_figures_are_exact_and_waits_are_not_blamed(laggard, tmp_path):
    values = np.random.default_rng(1).integers(99_000_000, 101_000_000, (20, 4, 3))
    values[:, 2, 1] *= 2
    work = values[:, :, :2].sum(axis=2)
    values[:, :, 2] = 5 * (work.max(axis=1, keepdims=True) - work)
    np.save(tmp_path / "in.npy", values)
    laggard("replay", "in.npy", "--wait-regions", 2, "--out", "t.lag")
    report = laggard.json("report", "t.lag")[0]
    assert report["imbalance_ns"] == pytest.approx((work.max(axis=1) - work.mean(axis=1)).sum(), abs=1)
    assert report["regions"][0]["load_balance"] == pytest.approx(values[:, :, 1].mean() / values[:, 2, 1].mean())
    assert [(f["kind"], f["ranks"]) for f in report["findings"]] == [("overloaded", [2])]
    assert len(report["regions"]) == 2 and laggard.json("stragglers", "t.lag") == []


def test_the_report_fits_a_screen(tidewater):
    lines = tidewater[0]("report", "tidewater.lag").stdout.splitlines()
    assert len(lines) <= 36 and max(map(len, lines)) <= 100


def test_the_page_is_self_contained_and_replaces_no_file(tidewater):
    laggard, _ = tidewater
    laggard("report", "tidewater.lag", "--html", "page.html")
    page = (laggard.folder / "page.html").read_text()
    (laggard.folder / "plain").touch()
    assert (laggard.folder / "page.html").stat().st_mode == (laggard.folder / "plain").stat().st_mode
    assert "<svg" in page and not re.search(r"<script|src=|href=|https?:", page)
    assert laggard("report", "--html", "tidewater.lag").stdout == page
    assert laggard("report", "tidewater.lag", "--html", "--out", "-").stdout == page
    assert "exists" in laggard("report", "tidewater.lag", "--html", "tidewater.lag", status=1).stderr
    laggard("verify", "tidewater.lag")


def test_the_advised_budget_keeps_full_detail(laggard):
    simulate(laggard, "noisy", "--budget", "250kB")
    budget = laggard.json("report", "noisy.lag")[0]["budget"]
    assert budget["loosened_steps"] > 0 and f"--budget {budget['needed_budget_bytes']}" in budget["text"]
    (laggard.folder / "noisy.lag").unlink()
    (laggard.folder / "noisy.jsonl").unlink()
    simulate(laggard, "noisy", "--budget", budget["needed_budget_bytes"])
    assert "Every step, at full detail." in laggard("report", "noisy.lag").stdout
    assert (laggard.folder / "noisy.lag").stat().st_size > 0.7 * budget["needed_budget_bytes"]


def test_a_damaged_summary_is_named_and_the_rest_is_reported(tidewater, tmp_path):
    laggard, _ = tidewater
    trace = bytearray((laggard.folder / "tidewater.lag").read_bytes())
    trace[[found.start() for found in re.finditer(b"LAGREC", trace)][2] + 10_000] ^= 1
    (tmp_path / "damaged.lag").write_bytes(trace)
    done = laggard("report", tmp_path / "damaged.lag", "--json", status=1)
    assert json.loads(done.stdout)["unreadable"] == [{"first_step": 64, "steps": 64}]
    assert "64-127" in done.stderr
    assert "This trace is damaged" in laggard("report", tmp_path / "damaged.lag", "--html", status=1).stdout


def test_diff_shows_that_mending_a_host_helps(laggard):
    simulate(laggard, "slow-host")
    simulate(laggard, "straggler", steps=100)
    assert laggard.json("diff", "slow-host.lag", "straggler.lag")[0]["verdict"] == "faster"
    assert "B is slower" in laggard("diff", "straggler.lag", "slow-host.lag").stdout
    assert laggard.json("diff", "straggler.lag", "straggler.lag")[0]["verdict"] == "same"


def test_the_command_of_a_decision_can_be_pasted(laggard):
    name = "a chain's first link.lag"
    laggard("simulate", "--pattern", "front", "--ranks", 64, "--steps", 128, "--out", name)
    [command] = [line[6:] for line in laggard("report", name).stdout.splitlines() if line.startswith("Next: ")]
    laggard(*shlex.split(command)[1:])
    assert len(json.loads((laggard.folder / "run.costs").read_text())["groups"][0]["speeds"]) == 64
