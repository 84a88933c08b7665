"""A store's folder as each release wrote it. Every later version must open them: never make them again.

Version 1 was written by 14c0fe1, and version 2 by 3bb600d. Each is that of store 1. It holds two runs of
`laggard simulate` with the flags below, in blocks of 8 steps. One ended, and the other was killed.
"""

import shutil
from pathlib import Path

import pytest

PLAYED = ("--pattern", "tidewater", "--ranks", 12, "--seed", 1)
ENDED_STEPS = 20
KILLED_STEPS = 16


@pytest.fixture(params=["store-v1", "store-v2"])
def golden(request):
    return Path(__file__).with_name("golden") / request.param


def saved_steps(laggard, *trace):
    return [window["first_step"] for window in laggard.json("windows", *trace) if window["state"] == "saved"]


def test_its_runs_are_closed_from_the_folder(laggard, golden):
    for run, steps in (("ended", ENDED_STEPS), ("killed", KILLED_STEPS)):
        laggard("close", run, "--data", golden, "--out", f"{run}.lag")
        assert saved_steps(laggard, f"{run}.lag") == list(range(steps))
        laggard("verify", f"{run}.lag")
    laggard("simulate", *PLAYED, "--steps", ENDED_STEPS, "--check", "ended.lag")


def test_a_store_serves_it_and_fills_two_empty_peers(stores, laggard, golden):
    for index in range(3):
        stores.kill(index)
        shutil.rmtree(laggard.folder / f"store{index}", ignore_errors=True)
    shutil.copytree(golden, laggard.folder / "store1")
    assert "belongs to store 1" in stores("store", "--index", 0, "--data", "store1", status=1).stderr
    for index in range(3):
        stores.start(index)
    stores.await_three_copies()
    stores.kill(1)

    assert {run: line["state"] for run, line in stores.listing("run").items()} == {
        "ended": "ended", "killed": "unfinished"}
    assert saved_steps(laggard, "killed", "--cluster", "cluster.json") == list(range(KILLED_STEPS))
    stores("close", "ended", "--out", "ended.lag")
    assert (laggard.folder / "ended.lag").read_bytes() == (golden / "runs" / "ended.log").read_bytes()
