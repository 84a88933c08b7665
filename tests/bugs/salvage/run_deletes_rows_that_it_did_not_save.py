#!/usr/bin/python3
"""If `run` is held up while it completes a trace from kept rows, those become a gap, and are then deleted.

Trigger: the stores' disks fill, so the rows are kept, and `run` completes the trace 30 s after the program. A
read of the rows then takes 15 s, as on a crowded node or a file system that hangs.
CONTROL=1 pauses nothing.
"""
import glob
import os

from lib.faults import hold_up_reading_of_kept_rows
from lib.stores import CONTROL, fill_disk, main, roles, wait_until

STEPS = 600


def case(laggard):
    if not CONTROL:
        hold_up_reading_of_kept_rows()
    flags = ["--run", "tide", "--work-dir", "WORK", "--out", "t.lag"]
    job = laggard.start_job("a", flags, [laggard.build_program(), 4, STEPS, 64, 5])
    wait_until(lambda: len(laggard.saved_steps("--cluster", "a/WORK/cluster.json")) >= 56, 30, "saved steps")
    for store in roles("store"):
        fill_disk(store)
    open("a/go", "w").close()
    wait_until(lambda: glob.glob("a/*.rows/*"), 60, "kept rows")
    wait_until(lambda: CONTROL or os.path.exists("paused"), 60, "the pause")
    job.wait()
    print(open("a/run.txt").read())
    saved, kept = len(laggard.saved_steps("a/t.lag")), glob.glob("a/*.rows/*")
    return saved == STEPS or bool(kept), f"expected {STEPS} saved steps, or the rows kept; came {saved}, and {kept}"


main(case)
