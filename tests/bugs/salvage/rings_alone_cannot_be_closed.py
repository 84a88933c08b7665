#!/usr/bin/python3
"""If neither a disk nor shared memory had room for the kept rows, `close` cannot read the rings that still have them.

Promise: `run` deletes nothing, and a complete trace can be written later.
Trigger: the kept rows are removed, and `close` gets the ring folder. With CONTROL=1 it gets the kept rows.
"""
import shutil

from lib.by_hand import work_of
from lib.stores import CONTROL, main


def case(laggard):
    rows, _ = laggard.killed_job_with_rows("a", laggard.build_program())
    if not CONTROL:
        shutil.rmtree(rows)
        rows = open("a/rings").read().split()[0]
    done = laggard("close", "tide", *(f"--data=a/WORK/store{i}" for i in range(3)), "--rows", rows, "--out", "tide.lag")
    work = work_of(laggard, "tide.lag")
    right = sum(of == {rank: 5_000_000 + 1000 * rank + step for rank in range(4)} for step, of in work.items())
    return right == 100, f"expected 100 steps with the right values; there are {right}, with {done.stderr[:200]!r}"


main(case)
