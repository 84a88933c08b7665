"""Long-lived stores as an operator meets them: the commands store, runs and close."""

import json
import os
import resource
import shlex
import shutil
import signal
import subprocess
import time

import pytest


def test_runs_are_listed_and_each_log_is_the_trace(stores):
    traces = {run: stores.record(run) for run in ("b", "a")}
    stores.await_three_copies()
    listed = stores.listing("run")
    assert list(listed) == ["a", "b"]
    for run, trace in traces.items():
        assert (listed[run]["state"], listed[run]["bytes"]) == ("ended", len(trace))
        assert listed[run]["bytes_on_all_stores"] == 3 * len(trace)
        assert [stores.log(index, run).read_bytes() for index in range(3)] == [trace] * 3
    assert "ended" in stores("runs").stdout


def test_a_listing_that_cannot_be_written_is_a_failure(stores):
    stores.await_three_copies()
    with open("/dev/full", "w") as full:
        for command in ("runs", "status"):
            assert "cannot write the output" in stores(command, "--json", stdout=full, status=1).stderr


def test_a_paused_store_is_not_needed_and_catches_up(stores):
    stores.await_three_copies()
    stores.processes[0].send_signal(signal.SIGSTOP)
    trace = stores.record("tide")
    assert stores.listing("store")[0]["state"] == "unreachable"
    stores.processes[0].send_signal(signal.SIGCONT)
    stores.await_three_copies()
    assert stores.log(0, "tide").read_bytes() == trace


def test_a_full_disk_is_reported_and_costs_nothing(stores, wait_until):
    stores.await_three_copies()
    resource.prlimit(stores.processes[1].pid, resource.RLIMIT_FSIZE, (8192, resource.RLIM_INFINITY))
    trace = stores.record("tide", steps=200)
    wait_until(lambda: "cannot write" in stores.listing("store")[1]["problem"])
    resource.prlimit(stores.processes[1].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    stores.await_three_copies()
    assert stores.log(1, "tide").read_bytes() == trace


def test_a_store_is_replaced_at_a_new_address_and_the_old_one_retires(stores, laggard):
    trace = stores.record("tide")
    stores.await_three_copies()
    old, address = stores.processes[2], stores.free_address()
    stores.start(2, "--replace-at", address, data="spare")
    assert "has been replaced" in laggard.finish(old, status=1).stderr
    stores.await_three_copies()
    assert stores.listing("store")[2]["address"] == address
    assert "has been replaced" in stores("store", "--index", 2, "--data", "store2", status=1).stderr

    stores.kill(0)
    stores("close", "tide", "--out", "again.lag")
    assert (laggard.folder / "again.lag").read_bytes() == trace


def test_a_store_that_starts_alone_says_what_it_waits_for(stores, wait_until):
    stores.await_three_copies()
    stores.kill(0)
    stores.kill(1)
    stores.start(1)
    wait_until(lambda: stores.addresses[0] in stores.listing("store")[1]["problem"])
    assert "fewer than two" in stores("runs", status=1).stderr


def test_any_store_that_has_a_runs_end_serves_it_alone(stores, laggard, wait_until):
    trace = stores.record("tide")
    os.killpg(stores.start_endless_run("open").pid, signal.SIGKILL)
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    for index in range(3):
        stores.start(index)
        wait_until(lambda: stores.listing("store")[index]["state"] == "recovering")
        stores("close", "tide", "--out", f"from{index}.lag")
        assert (laggard.folder / f"from{index}.lag").read_bytes() == trace
        if index == 0:  # An unfinished run may have windows that this store lacks.
            assert "without two stores" in stores("windows", "open", status=1).stderr
        stores.kill(index)


def test_a_reader_that_is_paused_past_its_timeout_takes_the_end_that_it_has_heard(stores, laggard, wait_until):
    trace = stores.record("tide")
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    stores.start(0)
    wait_until(lambda: stores.listing("store")[0]["state"] == "recovering")
    closing = laggard.start("close", "tide", "--out", "alone.lag", "--cluster", "cluster.json")
    time.sleep(3)  # One store will do after 4 s, and the reader gives up after 5.
    closing.send_signal(signal.SIGSTOP)
    time.sleep(3)
    closing.send_signal(signal.SIGCONT)
    laggard.finish(closing)
    assert (laggard.folder / "alone.lag").read_bytes() == trace


def test_another_clusters_folder_is_refused_and_left_alone(stores, laggard):
    trace = stores.record("tide")
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    roster = (laggard.folder / "store0" / "roster").read_bytes()
    stores.file.rename(laggard.folder / "first.json")
    (laggard.folder / "cluster.json.secret").unlink()
    laggard("new-cluster", stores.file, "--stores", ",".join(stores.addresses))
    for flags in ((), ("--replace-at", stores.free_address())):
        assert "another cluster" in stores("store", "--index", 0, "--data", "store0", *flags, status=1).stderr
    assert (laggard.folder / "store0" / "roster").read_bytes() == roster

    (laggard.folder / "store1" / "roster").unlink()  # As after a change of the secret.
    stores.start(1)
    for index in (0, 2):
        stores.start(index, data=f"new{index}")
    stores.await_three_copies()
    assert (laggard.folder / "new2" / "runs" / "tide.log").read_bytes() == trace
    stores.kill(2)
    mixed = laggard("close", "--data", "store0", "--data", "new2", "--out", "mixed.lag", status=1)
    assert "different clusters" in mixed.stderr


def test_two_replacements_fill_each_other_only_when_told_to(stores, laggard, wait_until):
    stores.await_three_copies()
    addresses = {1: stores.free_address(), 2: stores.free_address()}
    for index in addresses:
        stores.kill(index)
    stores.file.write_text(json.dumps({"secret_file": "cluster.json.secret",
                                       "stores": [stores.addresses[0], *addresses.values()]}))
    for index, address in addresses.items():
        stores.start(index, "--replace-at", address, data=f"spare{index}")
    wait_until(lambda: all("--replace-together" in stores.listing("store")[index]["problem"] for index in addresses))

    stores.kill(1)
    stores.start(1, "--replace-at", addresses[1], "--replace-together", data="spare1")
    stores.await_three_copies()


def test_status_with_only_the_stores_named_still_tells_of_a_run(stores, wait_until):
    job = stores.start_endless_run("tide")
    assert "tide is recording" in stores("status").stdout
    assert "nothing was given up" in stores("status", "--run", "tide").stdout
    os.killpg(job.pid, signal.SIGKILL)
    wait_until(lambda: "without a root" in stores("status").stdout)
    assert "without a root" in stores("status", "--run", "tide", status=1).stdout


def test_a_killed_run_is_closed_from_folders_or_on_live_stores(stores, laggard, wait_until):
    job = stores.start_endless_run("tide")
    assert "still being recorded" in stores("close", "tide", status=1).stderr
    os.killpg(job.pid, signal.SIGKILL)
    wait_until(lambda: stores.listing("run")["tide"]["state"] == "unfinished")
    stores.await_three_copies()
    shown = laggard.json("windows", "tide", "--cluster", "cluster.json")
    for index in range(3):
        stores.kill(index)

    assert not laggard("close", "--data", "store0", "--data", "store2", "--out", "two.lag").stderr
    assert "may be missing" in laggard("close", "--data", "store1", "--out", "one.lag").stderr
    assert "exists already" in laggard("close", "--data", "store1", "--out", "two.lag", status=1).stderr
    shutil.rmtree(laggard.folder / "store1")
    for index in range(3):
        stores.start(index)
    stores.await_three_copies()
    stores("close", "tide", "--out", "live.lag")
    for trace in ("one.lag", "two.lag", "live.lag"):
        laggard("verify", trace)
        assert laggard.json("windows", trace)[:len(shown)] == shown


def test_mistakes_get_a_reason(stores, laggard):
    stores.await_three_copies()
    assert "cannot name a run" in stores("close", "../tide", status=1).stderr
    assert "hold nothing of run" in stores("close", "tide", status=1).stderr
    assert "not a store's data folder" in laggard("close", "--data", ".", "--out", "t.lag", status=1).stderr
    assert "in use" in stores("store", "--index", 0, "--data", "store0", "--listen", stores.free_address(),
                              status=1).stderr
    stores.processes[0].terminate()
    laggard.finish(stores.processes[0])


def test_backups_of_running_stores_are_read_tried_and_restored(stores, laggard, wait_until):
    """The steps of docs/stores.md, beside a job that goes on saving."""
    trace = stores.record("tide")
    stores.start_endless_run("open")
    stores.await_three_copies()
    seen = laggard.json("windows", "open", "--cluster", "cluster.json")
    for index in range(3):
        subprocess.run(["cp", "-a", f"store{index}", f"backup{index}"], cwd=laggard.folder, check=True)
    laggard("close", "tide", "--data", "backup0", "--data", "backup1", "--out", "back.lag")
    assert (laggard.folder / "back.lag").read_bytes() == trace

    laggard("new-cluster", "trial.json", "--stores", ",".join(stores.free_address() for _ in range(3)))
    for index in range(3):
        shutil.copytree(laggard.folder / f"backup{index}", laggard.folder / f"trial{index}")
        (laggard.folder / f"trial{index}" / "roster").unlink()
        laggard.start("store", "--cluster", "trial.json", "--index", index, "--data", f"trial{index}")
    wait_until(lambda: laggard("runs", "--cluster", "trial.json", status=None).returncode == 0)
    assert laggard.json("windows", "open", "--cluster", "trial.json")[:len(seen)] == seen

    stores.kill(0)
    stores.start(0, data="backup0")
    stores.await_three_copies()
    stores.kill(1)
    wait_until(lambda: len(laggard.json("windows", "open", "--cluster", "cluster.json")) > len(seen) + 16)
    for index in range(3):
        stores.kill(index)
    for index in range(3):
        stores.start(index, data=f"backup{index}")
    stores.await_three_copies()
    assert laggard.json("windows", "open", "--cluster", "cluster.json")[:len(seen)] == seen


@pytest.mark.parametrize("together", [False, True])
def test_a_removed_run_in_a_backup_is_set_aside_for_the_one_that_has_its_name(stores, laggard, together):
    old = stores.record("tide", steps=200)
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    shutil.copytree(laggard.folder / "store0", laggard.folder / "backup")
    (laggard.folder / "tide.lag").unlink()
    for index in range(3):
        for file in (laggard.folder / f"store{index}" / "runs").iterdir():
            file.unlink()
        stores.start(index)
    new = stores.record("tide")
    stores.await_three_copies()
    restarted = range(3 if together else 1)
    for index in restarted:
        stores.kill(index)
    for index in restarted:
        stores.start(index, data="backup" if index == 0 else None)
    stores.await_three_copies()
    runs = laggard.folder / "backup" / "runs"
    assert (runs / "tide.log").read_bytes() == new
    [aside] = runs.glob("tide.*.aside")
    assert aside.read_bytes() == old
    laggard("verify", aside)


def test_the_loss_of_two_disks_is_told_and_marks_the_runs_that_were_open(stores, laggard, wait_until):
    os.killpg(stores.start_endless_run("open").pid, signal.SIGKILL)
    stores.await_three_copies()
    for index in (0, 1):  # One at a time loses nothing.
        stores.kill(index)
        stores.start(index, data=f"first{index}")
        stores.await_three_copies()
        stores.record(f"after{index}")
    assert not any(store["problem"] for store in stores.listing("store").values())
    for index in (0, 1):
        stores.kill(index)
    for index in (0, 1):
        stores.start(index, data=f"second{index}")
    stores.await_three_copies()
    assert any("lost their folders" in store["problem"] for store in stores.listing("store").values())
    wait_until(lambda: "lost their folders" in stores.listing("store")[2]["problem"])
    stores.kill(2)
    assert "may be missing" in stores("close", "open", "--out", "open.lag").stderr
    assert laggard.json("info", "open.lag")[0]["may_lack_windows"]


def test_close_says_when_its_folders_are_copies(stores, laggard):
    os.killpg(stores.start_endless_run("open").pid, signal.SIGKILL)
    for index in range(3):
        stores.kill(index)
        shutil.copytree(laggard.folder / f"store{index}", laggard.folder / f"copy{index}")
    own = laggard("close", "open", "--data", "store0", "--data", "store1", "--out", "own.lag")
    copied = laggard("close", "open", "--data", "copy0", "--data", "copy1", "--out", "copied.lag")
    assert "are copies" in copied.stdout and "are copies" not in own.stdout
    assert not own.stderr and not copied.stderr


@pytest.mark.parametrize("folder", ["store", "backup"])
def test_backups_without_their_rosters_mark_open_runs(stores, laggard, folder):
    """The stores' own folders lose theirs too, for a new secret, and lack nothing."""
    os.killpg(stores.start_endless_run("open").pid, signal.SIGKILL)
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    time.sleep(0.05)  # Files' times move in ticks.
    for index in range(3):
        shutil.copytree(laggard.folder / f"store{index}", laggard.folder / f"backup{index}")
        (laggard.folder / f"{folder}{index}" / "roster").unlink()
        stores.start(index, data=f"{folder}{index}")
    stores.await_three_copies()
    assert ("may be missing" in stores("close", "open").stderr) == (folder == "backup")


def test_a_backup_that_is_written_over_its_folder_marks_open_runs(stores, laggard):
    """No file is born by that."""
    os.killpg(stores.start_endless_run("open").pid, signal.SIGKILL)
    stores.await_three_copies()
    for index in range(3):
        stores.kill(index)
    time.sleep(1.1)
    for index in range(3):
        for source, target in ((f"store{index}", f"backup{index}"), (f"backup{index}/.", f"store{index}")):
            subprocess.run(["cp", "-a", source, target], cwd=laggard.folder, check=True)
        stores.start(index)
    stores.await_three_copies()
    assert "may be missing" in stores("close", "open").stderr


def test_a_simulation_gets_its_file_after_all_three_stores_have_moved(stores, laggard, wait_until):
    job = laggard.start("simulate", "--ranks", 8, "--block-steps", 8, "--steps", 100000, "--steps-per-second", 20,
                        "--run", "tide", "--cluster", "cluster.json", "--out", "tide.lag")

    def await_saves():
        before = stores.listing("run").get("tide", {}).get("records", 0)
        wait_until(lambda: stores.listing("run").get("tide", {}).get("records", 0) > before + 2)

    for index in range(3):
        await_saves()
        old, stores.addresses[index] = stores.processes[index], stores.free_address()
        stores.start(index, "--replace-at", stores.addresses[index], data=f"spare{index}")
        laggard.finish(old, status=1)
        stores.file.write_text(json.dumps({**json.loads(stores.file.read_text()), "stores": stores.addresses}))
        stores.await_three_copies()
    await_saves()
    job.terminate()
    assert "wrote tide.lag" in laggard.finish(job, status=128 + signal.SIGTERM).stderr
    stores("close", "tide", "--out", "again.lag")
    assert (laggard.folder / "tide.lag").read_bytes() == (laggard.folder / "again.lag").read_bytes()


def test_a_simulation_that_is_stopped_on_full_stores_gets_its_saved_windows(stores, laggard, wait_until):
    job = stores.start_endless_run("tide", "--out", "tide.lag")
    seen = laggard.json("windows", "tide", "--cluster", "cluster.json")
    for store in stores.processes.values():
        resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    job.terminate()
    said = laggard.finish(job, status=1).stderr
    assert laggard.json("windows", "tide.lag")[:len(seen)] == seen

    for store in stores.processes.values():
        resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_until(lambda: not any(store["problem"] for store in stores.listing("store").values()))
    laggard(*shlex.split(said.splitlines()[-1])[1:])
    assert laggard.json("windows", "tide.2.lag")[:len(seen)] == seen
