"""A store's folder as each release wrote it. Every later version must open them: never make them again.

Version 1 was written by 14c0fe1, 2 by 3bb600d, 3 by 1908e41 and 4 by eddf2b5d. Each is that of store 1. It holds
two runs of `laggard simulate` with the flags below, in blocks of 8 steps. One ended, and the other was killed.

The kept rows are 1908e41's too, with the folders of two stores that had saved 64 of a job's 100 steps. In step s,
rank r of 4 worked for 5 ms + r us + s ns.

golden/write_format_4.py made all the files of version 4. They hold the same job's last rows as a segment: on disk in
steps and in ticks, as `run` kept them, and in the folders of three stores. The same script made those of
release 1.4.1 (0f31ff5d), which added fields to that version.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

PLAYED = ("--pattern", "tidewater", "--ranks", 12, "--seed", 1)
ENDED_STEPS = 20
KILLED_STEPS = 16
SECRET = "the golden folder's secret\n"  # Since version 3, a folder refuses any other.


@pytest.fixture(params=["store-v1", "store-v2", "store-v3", "store-v4", "store-1.4.1"])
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
    (laggard.folder / "cluster.json.secret").write_text(SECRET)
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


def unpack(laggard, name):
    archive = Path(__file__).with_name("golden") / f"{name}.tar.gz"
    subprocess.run(["tar", "-xzf", archive, "--no-same-owner"], cwd=laggard.folder, check=True)


@pytest.fixture
def kept_rows(laggard):
    unpack(laggard, "kept-rows-v3")
    return "close", "tide", "--rows", "rows", "--out", "t.lag"


def require_all_work(laggard, *selection):
    assert [line["ns"] for line in laggard.json("slowest", "t.lag", "--regions", "work", *selection)] == [
        [5_000_000 + 1000 * rank + step for rank in (3, 2, 1, 0)] for step in range(100)]


def test_kept_rows_complete_their_run(laggard, kept_rows):
    assert not laggard(*kept_rows, "--data", "store0", "--data", "store1").stderr
    require_all_work(laggard)


def test_an_earlier_trace_of_the_run_at_out_stays_and_does_not_stop_the_command(laggard, kept_rows):
    """The tracer may go on in the background, and write one after `run` has printed that command."""
    laggard(*kept_rows)
    earlier = (laggard.folder / "t.lag").read_bytes()
    assert "Wrote t.2.lag" in laggard(*kept_rows, "--data", "store0", "--data", "store1").stdout
    assert saved_steps(laggard, "t.2.lag") == list(range(100))
    assert (laggard.folder / "t.lag").read_bytes() == earlier
    (laggard.folder / "t.lag").write_text("another file")
    assert "exists already" in laggard(*kept_rows, status=1).stderr


def test_names_that_cannot_be_checked_are_told_of_unless_another_copy_is_given(laggard, kept_rows):
    (laggard.folder / "rows" / "n0" / "paths-regions").touch()
    shutil.copytree(laggard.folder / "rows", laggard.folder / "again", symlinks=True)
    (laggard.folder / "rows" / "n0" / "heads").write_text("cut")
    sources = (*kept_rows, "--data", "store0", "--data", "store1")
    assert "cannot be checked" in laggard(*sources, status=1).stderr
    assert saved_steps(laggard, "t.lag") == list(range(100))
    assert not laggard(*sources, "--rows", "again").stderr


def test_kept_rows_tell_which_of_two_clusters_folders_are_meant(laggard, kept_rows):
    foreign = Path(__file__).with_name("golden") / "store-v3"
    assert not laggard(*kept_rows, "--data", foreign, "--data", "store0", "--data", "store1").stderr
    assert saved_steps(laggard, "t.lag") == list(range(100))


def test_kept_rows_alone_say_where_the_rest_is(laggard, kept_rows):
    assert "give only --rows and --out" in laggard(*kept_rows, "--data", "absent", status=1).stderr
    assert "may be missing" in laggard(*kept_rows).stderr
    gap, *rest = laggard.json("windows", "t.lag")
    assert (gap["steps"], gap["reason"]) == (64, "out_of_reach")
    assert [window["state"] for window in rest] == ["saved"] * 36
    assert laggard.json("info", "t.lag")[0]["may_lack_windows"]
    laggard("verify", "t.lag", "--decode")


def test_a_folder_with_a_damaged_state_does_not_vouch_for_the_end_of_its_log(laggard, kept_rows):
    """Both stores may have committed the last record, and lost the word of it."""
    for store in ("store0", "store1"):
        path = laggard.folder / store / "runs" / "tide.state"
        state = bytearray(path.read_bytes())
        latest = max((0, 4096), key=lambda slot: int.from_bytes(state[slot + 24:slot + 32], "little"))
        state[latest + 100] ^= 1
        path.write_bytes(state)
    assert "may be missing" in laggard("close", "--data", "store0", "--data", "store1", "--out", "t.lag").stderr


def test_rows_without_their_index_are_not_said_to_be_used(laggard, kept_rows):
    (laggard.folder / "rows" / "n0" / "index").write_bytes(b"")
    assert "no rows are kept" in laggard(*kept_rows, "--data", "store0", "--data", "store1", status=1).stderr


def test_backups_of_release_1_2_are_marked_when_all_three_are_restored(stores, laggard):
    """They were made while the run `tide` went on, and their rosters do not say when their folders were."""
    archive = Path(__file__).with_name("golden") / "backups-1.2.tar.gz"
    for index in range(3):
        stores.kill(index)
        shutil.rmtree(laggard.folder / f"store{index}", ignore_errors=True)
    subprocess.run(["tar", "-xzf", archive, "--no-same-owner", "--transform=s/backup/store/"], cwd=laggard.folder,
                   check=True)
    for index in range(3):
        stores.start(index)
    stores.await_three_copies()
    assert "may be missing" in stores("close", "tide", "--out", "t.lag").stderr
    assert laggard.json("info", "t.lag")[0]["may_lack_windows"]
    assert len(saved_steps(laggard, "t.lag")) >= 16


@pytest.mark.parametrize("name, flags", [
    ("kept-rows-v4", ("--rows", "rows")), ("rows-of-run-v4", ("--rows", "rows")), ("segments-v4", ()),
    ("kept-rows-1.4.1", ("--rows", "rows")), ("rows-of-run-1.4.1", ("--rows", "rows")), ("segments-1.4.1", ())])
def test_a_segment_on_disk_or_in_the_stores_folders_completes_its_run(laggard, name, flags):
    unpack(laggard, name)
    assert not laggard("close", "tide", "--data", "store0", "--data", "store1", *flags, "--out", "t.lag").stderr
    require_all_work(laggard, "--steps", "0-99")
    counts = [(line["count"], line["n"]) for line in laggard.json("slowest", "t.lag", "--counts") if line["sum"]]
    assert counts == [*(("cells", [1000 * rank + step for rank in (4, 3, 2, 1)]) for step in range(100)),
                      ("files", [13, 12, 11, 10])]


@pytest.mark.parametrize("name", ["kept-ticks-v4", "kept-ticks-1.4.1"])
def test_a_segment_of_ticks_completes_its_run(laggard, name):
    unpack(laggard, name)
    laggard("close", "tide", "--data", "store0", "--data", "store1", "--rows", "rows", "--out", "t.lag")
    assert {window["state"] for window in laggard.json("windows", "t.lag")} == {"saved"}
    assert sum(line["sum_ns"] for line in laggard.json("slowest", "t.lag", "--regions", "work")) == sum(
        5_000_000 + 1000 * rank + step for rank in range(4) for step in range(100))


@pytest.mark.parametrize("name", ["segments-v4", "segments-1.4.1"])
def test_live_stores_serve_the_segment_in_their_folders(stores, laggard, name):
    for index in range(3):
        stores.kill(index)
        shutil.rmtree(laggard.folder / f"store{index}", ignore_errors=True)
    (laggard.folder / "cluster.json.secret").write_text(SECRET)
    unpack(laggard, name)
    for index in range(3):
        stores.start(index)
    stores.await_three_copies()
    stores("close", "tide", "--out", "t.lag")
    require_all_work(laggard, "--steps", "0-99")
