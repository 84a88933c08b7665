#!/usr/bin/python3
"""A suspended job that is closed and then resumed loses all its later steps, and `run` reports a trace without
gaps.

Trigger: the batch system suspends a job. `runs` lists it as `unfinished`, like a killed one, so the operator closes
it. The job is resumed. With CONTROL=1 nobody closes it.
"""
import contextlib
import os
import re
import signal
import time

from lib.stores import CONTROL, Stores, descendants, main, wait_until


def case(laggard):
    stores, program = Stores(laggard), laggard.build_program()
    job = laggard.start_job(
        "a", ["--cluster", stores.file, "--run", "tide", "--out", "tide.lag"], [program, 4, 1000, -1, 5]
    )
    wait_until(lambda: len(laggard.saved_steps("tide", "--cluster", stores.file)) >= 56, 30, "saved steps")
    pids = [job.pid] + descendants(job.pid)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(3)
    if not CONTROL:
        print(stores("close", "tide").stdout)
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # A supervisor that is awake may have ended it.
            os.kill(pid, signal.SIGCONT)
    job.wait(70)
    said = open("a/run.txt").read()
    print(said)
    covered = sum(window["steps"] for window in laggard.windows("a/tide.lag") or [])
    notes = [
        line
        for line in said.splitlines()
        if line.startswith("laggard: ") and not re.match("laggard: (wrote|the stores hold)", line)
    ]
    return (
        covered >= 1000 or bool(notes),
        f"expected 1000 steps, saved or in gaps, or a word from `run`; came {covered} steps and {len(notes)} warnings",
    )


main(case)
