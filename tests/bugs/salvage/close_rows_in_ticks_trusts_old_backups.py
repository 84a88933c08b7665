#!/usr/bin/python3
"""In a run of ticks, `close --rows` on old backups calls the trace whole, and blames the rings for the saved
windows.

Trigger: a run in ticks, as any unmodified program is. Its stores are backed up during the job, as the manual
allows, and go down before its end. The user gives `close` the rows and two backups. With CONTROL=1 the run is in
steps.
"""
import glob
import os

from lib.stores import CONTROL, UNEVEN_PROGRAM, SetUpFailed, Stores, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program(source=UNEVEN_PROGRAM)
    stores.start_job([program, 10**9], windows="steps" if CONTROL else "clock", block_steps=16)
    early = wait_until(stores.saved_seconds, 30, "saved ticks")
    stores.back_up(0, 1)
    wait_until(lambda: stores.saved_seconds() > early + 5, 30, "more saved windows")
    stores.stop()
    open("a/go", "w").close()
    rows = os.path.dirname(wait_until(lambda: glob.glob("a/*.rows/*"), 60, "kept rows")[0])
    done = laggard("close", "tide", "--data", "backup0", "--data", "backup1", "--rows", rows, "--out", "whole.lag")
    windows = laggard.windows("whole.lag")
    if not windows:
        raise SetUpFailed(done.stderr)
    gaps = {window["reason"]: window["steps"] for window in windows if "reason" in window}
    right = "ring_full" not in gaps and "warning" in done.stderr
    return right, f"expected a true cause and a warning; gaps are {gaps}, warnings {done.stderr[:60]!r}"


main(case)
