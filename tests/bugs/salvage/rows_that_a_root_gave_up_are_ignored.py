#!/usr/bin/python3
"""A root gives up on a host at its deadline, and ends the run. All hosts' rows are on disk, yet `close --rows` says
that the run "takes no more rows", and writes the trace with the gap.

Promise: a node that is cut off costs time, not data (README.md).
Trigger: one host's file reaches the common folder only after the deadline. With CONTROL=1 it is there from the start.
Cause: salvage only went on after the log's last record, and nothing compared the log's gaps with the kept rows.
"""
import shutil
from pathlib import Path

from lib.by_hand import Job, work_of
from lib.stores import CONTROL, SetUpFailed, Stores, main, wait_until

STEPS = 60


def case(laggard):
    stores = Stores(laggard)
    job = Job(stores, "a")
    job.start(STEPS, pause_us=250000)
    wait_until(stores.saved, 30, "saved steps")
    job.aggregator.kill()
    stores.stop()
    job.await_ranks()
    job.give_hosts_back()
    wait_until(lambda: len(list(Path("a/tide.rows").glob("[!.]*"))) == 2, 60, "both hosts' files")
    shutil.copytree("a/tide.rows", "all.rows")
    if not CONTROL:
        next(Path("a/tide.rows").glob("1-1-*")).unlink()
        job.flags += ("--deadline-seconds", 1)
    stores.start_all()
    job.start_aggregator()
    laggard.start("agent", "--cluster", job.file, "--rings", "a/h0", "--host", "h0", log="a/again.txt")
    wait_until(lambda: job.aggregator.poll() is not None, 90, "the run's end")
    if not CONTROL and stores.saved() == STEPS:
        raise SetUpFailed("the root gave nothing up")
    done = stores("close", "tide", "--rows", "all.rows", "--out", "tide.lag")
    work = work_of(laggard, "tide.lag")
    true = sum(of == {0: 5_000_000 + step, 1: 5_001_000 + step} for step, of in work.items())
    return true == STEPS and not laggard("verify", "tide.lag").returncode, (
        f"expected {STEPS} true steps; came {true}, and `close` said {done.stdout + done.stderr!r}")


main(case)
