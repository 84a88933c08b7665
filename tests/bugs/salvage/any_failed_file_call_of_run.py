#!/usr/bin/python3
"""Any file call of `run` or of its roles fails. The trace must be whole, or `run` must refuse before the command has
begun, or print a command that completes the trace.

Promises: no window is lost silently (the brief); the printed `close` completes the trace (docs/running.md).
Trigger: each call on the working folder and the trace fails in turn, once or three times. With CONTROL=1 none fails.
"""
import re
import shlex

from lib.file_calls import EIO, fail_each_call
from lib.stores import main

STEPS = 10


def case(laggard):
    program = laggard.build_program()

    def attempt(folder, faulty):
        done = laggard("run", "--no-mpi", "--out", "tide.lag", "--", "env", "-u", "LD_PRELOAD",
                       program, 2, STEPS, -1, 5,
                       cwd=folder, env={**faulty, "TMPDIR": str(folder), "LAGGARD_WINDOWS": "steps"})
        if done.returncode and done.stderr and not (folder / "rings").exists():
            return None
        second = None
        if advice := re.search(r"^ +laggard (close .*)", done.stderr, re.MULTILINE):
            second = laggard(*shlex.split(advice[1]), cwd=folder)
        return all(len(laggard.saved_steps(trace)) != STEPS for trace in folder.glob("tide*.lag")) and (done, second)

    return fail_each_call(attempt, [(EIO, 1), (EIO, 3)], at_once=8)


main(case)
