#!/usr/bin/python3
"""`close --rows PART --rows WHOLE` makes a gap of rows that it was given, and exits 0 without a warning.

Promises: only absent rows are gaps, and rows may be given twice.
Trigger: a first gathering of a host's rows broke off in the third of its four ranks. Both it and the second are given.
    With CONTROL=1 the first is whole too.
"""

import glob
import os
import shutil

from lib.stores import CONTROL, main

STEPS = 300


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program(), steps=STEPS)
    shutil.copytree(rows, "part", symlinks=True)
    [segment] = glob.glob("part/*")
    if not CONTROL:
        os.truncate(segment, os.path.getsize(segment) * 6 // 10)
    folders, saved, said = [f"--data=a/WORK/store{index}" for index in range(3)], [], ""
    for attempt in range(4):
        said += laggard("close", "tide", *folders, "--rows", "part", "--rows", rows, "--out", f"{attempt}.lag").stderr
        saved.append(len(laggard.saved_steps(f"{attempt}.lag")))
    laggard("close", "tide", *folders, "--rows", "part", "--out", "part.lag", must=True)
    died = "died" in laggard("info", "part.lag").stdout
    return set(saved) == {STEPS} and not died, (
        f"expected {STEPS} steps each time, and no death; came {saved} and {died}, with warnings {said!r}")


main(case)
