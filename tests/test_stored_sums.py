"""The sums that readers keep beside a long trace: its answers are the same with them, without, and with bad ones."""

import json
import shutil
import sys

import numpy as np
import pytest
from under_test import SOURCE

sys.path.append(str(SOURCE / "bench"))
from lengthen import lengthen  # noqa: E402

STEPS = 102_400
EXACT = ["saved_steps", "max_ns", "mean_ns", "regions", "tree", "change", "processes", "hosts", "process_count"]


@pytest.fixture(scope="module")
def made(module_laggard):
    """A long trace whose sums were made by its first report, and that report."""
    module_laggard("simulate", "--pattern", "hotspots", "--ranks", 12, "--steps", 1024, "--seed", 3,
                   "--planted", "planted.jsonl", "--out", "short.lag")
    lengthen(module_laggard.folder / "short.lag", module_laggard.folder / "t.lag", STEPS)
    first = module_laggard.json("report", "t.lag")[0]
    return module_laggard, first


@pytest.fixture
def copy(laggard, made):
    for name in ("t.lag", "t.lag.sums"):
        shutil.copy(made[0].folder / name, laggard.folder)
    return laggard


def inode(path):
    return path.stat().st_ino


def test_the_first_report_keeps_sums_from_which_the_next_gives_the_same(made):
    laggard, first = made
    sums = laggard.folder / "t.lag.sums"
    before = inode(sums)
    assert laggard.json("report", "t.lag") == [first] and inode(sums) == before
    assert first["unread_steps"] > 0.75 * STEPS and first["processes_exact"]


def test_the_exact_part_is_that_of_all_steps(made):
    laggard, first = made
    whole = laggard.json("report", "t.lag", "--read-steps", STEPS)[0]
    assert whole["unread_steps"] == 0
    for key in EXACT:
        assert first[key] == whole[key], key
    planted = [json.loads(line) for line in (laggard.folder / "planted.jsonl").read_text().splitlines()]
    assert {rank for cause in planted for rank in cause["ranks"]} >= set(first["findings"][0]["ranks"]) != set()


def test_the_worst_stalls_are_the_first_of_all(made, package):
    laggard, first = made
    everything = laggard.json("stragglers", "t.lag")
    assert laggard.json("stragglers", "t.lag", "--top", 200) == everything[:200]
    assert first["episode_count"] == len(everything) > 200
    with pytest.warns(UserWarning):
        worst = package.open(laggard.folder / "t.lag").stragglers(top=5)
    assert list(worst["first_step"]) == [episode["first_step"] for episode in everything[:5]]


def test_weights_and_histories_rest_on_sums_that_take_under_a_hundredth(copy, package):
    def weights(*flags):
        return np.array(copy("export", "t.lag", "--format", "weights", *flags).stdout.split(), int)

    part = weights("--steps", "30000-39999")
    assert "up to date" in copy("sums", "t.lag").stdout
    assert (copy.folder / "t.lag.sums").stat().st_size <= (copy.folder / "t.lag").stat().st_size / 100
    assert np.abs(weights("--steps", "30000-39999") - part).max() <= 1

    history = copy.json("history", "t.lag", "--ranks", 7)
    assert len(history) > 16 and sum(span["steps"] for span in history) == STEPS
    trace = package.open(copy.folder / "t.lag")
    assert trace.history(7).to_dict("records") == history
    span = history[3]
    work = [place for place, region in enumerate(copy.json("info", "t.lag")[0]["regions"]) if region["kind"] == "work"]
    values = trace[span["first_step"]:span["first_step"] + span["steps"]][:, :, work].sum(2)
    assert [span["ns"], span["mean_ns"]] == pytest.approx([values[:, 7].mean(), values.mean()], rel=0.01)
    shares = np.average([span["ns"] / span["mean_ns"] for span in history], weights=[span["steps"] for span in history])
    assert weights()[7] == pytest.approx(1000 * shares, abs=2)


def test_damaged_sums_are_made_again(copy, made):
    sums = copy.folder / "t.lag.sums"
    data = bytearray(sums.read_bytes())
    data[len(data) // 2] ^= 1
    sums.write_bytes(data)
    assert copy.json("report", "t.lag") == [made[1]]
    assert sums.read_bytes() != data


def test_the_sums_of_another_trace_are_not_used(copy, made):
    (copy.folder / "t.lag").unlink()
    lengthen(made[0].folder / "short.lag", copy.folder / "t.lag", 8192)
    report = copy.json("report", "t.lag", "--read-steps", 2048)[0]
    assert report["saved_steps"] == 8192 and report["unread_steps"] > 0


def test_another_file_of_that_name_is_left_alone(copy):
    (copy.folder / "t.lag.sums").write_text("the user's own notes")
    assert "is in the way" in copy("sums", "t.lag", status=1).stderr
    assert (copy.folder / "t.lag.sums").read_text() == "the user's own notes"


def test_a_short_trace_gets_none(made):
    laggard, _ = made
    assert "without sums" in laggard("sums", "short.lag").stdout
    assert laggard("report", "short.lag").stderr == "" and len(laggard.json("history", "short.lag", "--ranks", 0)) > 1
    assert not (laggard.folder / "short.lag.sums").exists()


def test_the_exact_sums_come_first(made):
    laggard, _ = made
    assert laggard("report", "t.lag").stderr.startswith("The exact sums first: in 102,400 steps")
