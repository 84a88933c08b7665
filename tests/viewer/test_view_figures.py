"""Sets the figures on the viewer's page against those of the command line."""

import random
import re

import numpy as np
import pytest
from selenium.webdriver.support.select import Select

from viewer_page import duration, durations, serving

THREE_DIGITS = 0.0051


def exported(laggard, trace, *selection):
    """By step, rank and region."""
    laggard("export", trace, *selection, "--format", "npy", "--out", "values.npy")
    return np.load(laggard.folder / "values.npy")


def test_it_opens_on_the_reports_answer(laggard, page, samples, coupled):
    [report] = laggard.json("report", samples / "coupled.lag")
    assert duration(page.open(coupled).text("#answer .total")) == pytest.approx(report["wall_ns"], rel=THREE_DIGITS)
    parts = {part["label"]: part["ns"] for part in report["account"] if part["most_ns"] > report["wall_ns"] / 2000}
    shown = dict(zip(page.texts("#answer > div.entry .name"), map(duration, page.texts("#answer > div > .detail"))))
    assert shown == pytest.approx(parts, rel=THREE_DIGITS)
    texts = zip(page.texts(".finding .name"), page.each(".finding .below", "node.textContent"))
    assert [": ".join(pair) for pair in texts] == [finding["text"] for finding in report["findings"]]
    assert page.text("#answer .decision") == report["decision"]["text"]
    assert page.text("#key-marked") == "first finding"


def test_a_finding_shows_its_ranks_region_and_time(page, coupled):
    assert page.open(coupled).click(".finding").link().items() >= {
        "finding": "0", "region": "1", "order": "slowness", "ordered": "0-999", "rows": "0-127"}.items()
    assert "The finding's 24 ranks in steps 0–999" in page.text("#profile h2")
    assert "upwind" in page.text("#profile .entry")
    assert duration(page.text("#profile .entry .value")) == pytest.approx(50e9, rel=0.02)
    assert page.brightness(0.5, 22 / 128) > page.brightness(0.5, 27 / 128) + 200


@pytest.mark.parametrize("seed", range(4))
def test_a_random_view_has_the_command_lines_figures(laggard, page, samples, url, seed):
    trace, draw = samples / "eventful.lag", random.Random(seed)
    first, last = sorted(draw.sample(range(640), 2))
    step, rank, region = draw.randint(first, last), draw.randrange(2048), draw.randrange(2)
    steps = ("--steps", f"{first}-{last}")
    page.open(url + f"#region={region}&steps={first}-{last}&step={step}&rank={rank}")

    [report] = laggard.json("report", trace, *steps)
    assert f"steps {first}–{last}" in page.text("#regions-title")
    shown = dict(zip(page.texts("#regions .name"), map(duration, page.texts("#regions .value"))))
    printed = {"Total work": report["imbalance_ns"], **{of["name"]: of["imbalance_ns"] for of in report["regions"]}}
    assert {name: shown[name] for name in printed} == pytest.approx(printed, rel=THREE_DIGITS)

    [slowest] = laggard.json("slowest", trace, "--steps", step, "--regions", region)
    assert page.texts("#step button .name") == [f"rank {rank:,}" for rank in slowest["ranks"]]
    assert page.titles("#step button") == [f"{ns:,} ns" for ns in slowest["ns"]]

    own = exported(laggard, trace, *steps, "--ranks", rank)[:, 0]
    assert duration(page.text("#selected")) == pytest.approx(own[step - first, region], rel=THREE_DIGITS)
    sums = [duration(page.text(f"#profile [data-key='{column}'] .below")) for column in range(3)]
    assert sums == pytest.approx(own.sum(axis=0), rel=THREE_DIGITS)


def test_zoomed_out_the_mean_is_the_mean(laggard, page):
    values = np.full((2000, 4, 2), 100_000_000)
    values[::2, :, 0] *= 3
    np.save(laggard.folder / "in.npy", values)
    laggard("replay", "in.npy", "--wait-regions", 1, "--out", "t.lag")
    with serving(laggard, "view", laggard.folder / "t.lag") as viewer:
        tooltip = page.open(viewer.url).hover(0.5, 0.5, "#timeline")
        first, last = (int(step.replace(",", "")) for step in re.search(r"steps ([\d,]+)–([\d,]+)", tooltip).groups())
        mean = values[first:last + 1, :, 0].mean()
        assert duration(tooltip.split("mean")[1]) == pytest.approx(mean, rel=THREE_DIGITS)
        lengths = durations(page.hover(0.5, 0.5, "#lengths"))
        assert lengths == pytest.approx([mean + 1e8, mean, 1e8, 4e8], rel=THREE_DIGITS)


def test_a_host_is_set_against_the_rest_of_its_group(laggard, page, samples, coupled):
    values = exported(laggard, samples / "coupled.lag")[100:300, :, 1].sum(axis=0)
    page.open(coupled + "#steps=100-299&rank=40").click("#who-host")
    assert "Host host1 in steps 100–299" in page.text("#profile")
    assert "the other 160 ranks of the same group" in page.text("#profile")
    own, _, peers = durations(page.text("#profile [data-key='1'] .below"))
    assert [own, peers] == pytest.approx([values[32:64].mean(), np.r_[values[:32], values[64:192]].mean()],
                                         rel=THREE_DIGITS)


def test_captions_claim_no_more_than_the_trace_holds(page, url):
    assert "may be a small part" in page.open(url + "#show=stalls").text("#fidelity")
    assert "loosened" not in page.open(url + "#steps=0-99").text("#fidelity")
    caption = page.open(url + "#steps=830-849").text("#fidelity")
    assert "All are estimates" in caption and "left 20 steps without lists" in caption
    assert "loosened 20 steps" in caption
    assert "steps 828–851" in page.text("#regions-title")
    page.open(url + "#steps=650-660")
    assert "exact" not in page.shown_text("#regions-title, #fidelity, #step")
    assert set(page.texts("#regions .value")) == {"–"}


def test_two_traces_are_compared_as_diff_compares_them(laggard, page, samples):
    traces = samples / "coupled.lag", samples / "balanced.lag"
    [printed] = laggard.json("diff", *traces)
    with serving(laggard, "view", *traces) as viewer:
        assert page.open(viewer.url).text("#verdict .tag") == printed["verdict"] == "faster"
        assert page.texts("#verdict p")[1] in " ".join(laggard("diff", *traces).stdout.split())
        assert page.texts("#changes .name")[1:] == [region["name"] for region in printed["regions"]]

        page.click("#changes [data-key*='upwind']")
        slow = (3.5 + 8 * 10) / 256
        assert duration(page.hover(0.5, slow, "#heatmap-a")) == pytest.approx(100e6, rel=0.1)
        assert duration(page.hover(0.5, slow, "#heatmap-b")) == pytest.approx(50e6, rel=0.1)
        page.mouse_at(0.5, slow, canvas="#heatmap-a").double_click().perform()
        assert page.settle().labels("#heatmap-b") >= {"500", "80"} and "200" not in page.labels("#heatmap-b")
        page.find("#open-b").click()
        page.wait_for(lambda: page.texts("#run-name") == ["balanced.lag"])
        assert "upwind" in page.settle().text("#series-name")


def test_the_chosen_finding_stays_itself_while_the_run_grows(laggard, page):
    work = np.random.default_rng(1).normal(1e8, 1e6, (600, 64))
    work[:, 3] *= 1.5
    work[200:, 40:44] *= 4
    values = np.stack([work, work.max(axis=1, keepdims=True) - work], axis=2).astype(np.int64)
    for name, steps in (("early", 200), ("late", 600)):
        np.save(laggard.folder / f"{name}.npy", values[:steps])
        laggard("replay", f"{name}.npy", "--wait-regions", 1, "--out", f"{name}.lag")
    with serving(laggard, "view", laggard.folder / "early.lag", laggard.folder / "late.lag") as viewer:
        assert page.open(viewer.url + "a/").click(".finding").link()["finding"] == "0"
        page.browser.execute_script("const ask = fetch; window.fetch = (path, how) => ask(`../b/${path}`, how)")
        page.wait_for(lambda: len(page.texts(".finding")) == 2)
        assert page.settle().link()["finding"] == "1" and "Rank 3 in" in page.text("#profile h2")


def test_a_regions_imbalance_among_groups_is_the_reports(laggard, page, samples, coupled):
    trace = samples / "coupled.lag"
    printed = re.search(r"^ +sea_ice +([\d.]+ \w+)", laggard("report", trace, "--top", 9).stdout, re.M)[1]
    [region] = [region for region in laggard.json("report", trace)[0]["regions"] if region["name"] == "sea_ice"]
    assert duration(page.open(coupled).text("#regions [data-key='4'] .value")) == pytest.approx(duration(printed))
    below = page.text("#regions [data-key='4'] .below")
    assert duration(printed) == pytest.approx(region["imbalance_ns"], rel=THREE_DIGITS)
    among_all = region["max_ns"] - region["mean_ns"]
    assert "its 64 ranks" in below and duration(below) == pytest.approx(among_all, rel=THREE_DIGITS)


def test_a_rank_that_was_stopped_has_one_account(laggard, page, samples):
    with serving(laggard, "view", samples / "stopped.lag") as viewer:
        page.open(viewer.url).click(".finding")
        assert page.texts(".finding .name") == ["Stopped"] and page.text("#series-name") == "advect"
        assert all("· advect" in text for text in page.texts("#episodes .below"))
        held, heavier = (sum(map(duration, page.texts(f".entry:has(.{of}) .detail"))) for of in ("held", "imbalance"))
        assert held > 5e9 and heavier < 0.5e9


def test_a_moving_load_has_its_path_and_the_advice_on_rebalancing(laggard, page, samples):
    [report] = laggard.json("report", samples / "moving.lag")
    with serving(laggard, "view", samples / "moving.lag") as viewer:
        assert page.open(viewer.url).click(".rebalancing summary").text(".rebalancing p") == report["remedies"]["text"]
        assert str(report["remedies"]["interval_steps"]) in page.text(".rebalancing summary")
        assert page.click(".finding").link().items() >= {"region": "1", "show": "over-mean"}.items()
        # The load lies on the diagonal, and so does what is drawn over it.
        marked = page.marked_places()
        assert len(marked) > 500 and all(abs(across - down) < 0.2 for across, down in marked)
        assert max(marked)[0] - min(marked)[0] > 0.75


def test_two_traces_keep_their_zoom_and_rest_when_one_lacks_the_region(laggard, page, samples):
    with serving(laggard, "view", samples / "coupled.lag", samples / "eventful.lag") as viewer:
        page.open(viewer.url).click("#changes [data-key='region mixing']")
        assert "no such region" in page.text("#fidelity-b")
        assert page.requests_during(0.5, "api/(picture|timeline)") == 0

        whole = page.labels("#heatmap-a")
        page.mouse_at(0.5, 0.5, canvas="#heatmap-a").double_click().perform()
        fields, zoomed = page.settle().link(), page.labels("#heatmap-a")
        assert zoomed != whole and page.open(page.browser.current_url).labels("#heatmap-a") == zoomed
        assert page.click("#whole-run").link() != fields
        page.browser.back()
        page.wait_for(lambda: page.settle().labels("#heatmap-a") == zoomed)


def test_a_groups_figures_are_of_that_group_alone(laggard, page, samples, coupled):
    values = exported(laggard, samples / "coupled.lag")[100:300, 192:, 4]
    page.open(coupled + "#region=sea_ice&steps=100-299&step=150")
    assert "across all groups" in page.text("#regions-title") and "0.24" in page.text("#balance")
    Select(page.find("#group")).select_by_visible_text("Only ice")
    assert page.settle().link()["group"] == "1" and page.text("#regions-title .tag") == "estimated"
    imbalance = (values.max(axis=1) - values.mean(axis=1)).sum()
    assert duration(page.text("#regions [data-key='4'] .value")) == pytest.approx(imbalance, rel=THREE_DIGITS)
    assert page.texts("#step button .name")[0] == f"rank {192 + values[50].argmax()}"
    assert "mean of 64 ranks" in page.text("#step") and "rank 192" in page.hover(0.5, 0.008)
    assert max(durations(page.open(coupled + "#group=ice&show=over-mean").text("#scale"))) < 5e6


def test_the_report_as_a_page_draws_a_hang_at_its_time(page, samples, laggard):
    laggard("report", samples / "ticked.lag", "--html", "page.html")
    page.browser.get((laggard.folder / "page.html").as_uri())
    bars = page.each("[aria-label='Imbalance over time'] .mean", """{
        const [bar, axis] = [node, node.parentNode].map((part) => part.getBoundingClientRect());
        return [bar.height / axis.height, (bar.left - axis.left) / axis.width, (bar.right - axis.left) / axis.width];
    }""")
    tall = [(left, right) for height, left, right in bars if height > 0.5]
    # Of 240 short ticks' worth of time, the hang fills those from 100 to 110.
    assert (tall[0][0], tall[-1][1]) == pytest.approx((100 / 240, 110 / 240), abs=0.015)
    assert page.texts(".ends span") == ["0:00.000", "5:07.200"]
