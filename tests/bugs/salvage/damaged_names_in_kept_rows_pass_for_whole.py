#!/usr/bin/python3
"""If one of the files that name an unmodified program's code is cut short in its kept rows, `close --rows` saves
time under wrong names, and says nothing.

Promises: if some ranks' rows are "absent, cut short or unreadable", `close` warns, and the run stays open on the stores
    (docs/stores.md).
Trigger: the copies of `paths-*regions` and `paths-*.history` are cut to half, as by a disk that filled while the rows
    were gathered. One flipped bit in one of them can do the same, as can a missing file. CONTROL=1 leaves them whole.
Cause: `heads` (src/launch/ring_heads.cc) covers only the index and the rings, and KeptRows looks only at those. The
    agent takes a history that it cannot read for none, and `paths-regions` has no checksum. So the trace counts as
    whole, and on long-lived stores that end is final.
"""

import glob
import os
import time

from lib.stores import CONTROL, fill_disk, kill_with_rows_kept, main, roles, shares_of_work, start_mpi_job


def case(laggard):
    start_mpi_job(laggard, 64)
    for pid in roles("store"):
        fill_disk(pid)
    time.sleep(3)
    sources = kill_with_rows_kept()
    laggard("close", "tide", *sources, "--out", "sound.lag", must=True)
    for path in [] if CONTROL else glob.glob("a/*.rows/*/paths-*regions") + glob.glob("a/*.rows/*/paths-*.history"):
        os.truncate(path, os.path.getsize(path) // 2)
    done = laggard("close", "tide", *sources, "--out", "tide.lag")
    if done.returncode or "warning" in done.stderr:
        return True, f"it said: {done.stderr}"
    last = max(laggard.saved_steps("tide.lag"))
    steps = f"{last - 150}-{last - 10}"
    sound, came = (shares_of_work(laggard, trace, steps, 1) for trace in ("sound.lag", "tide.lag"))
    moved = max(abs(sound.get(name, 0) - came.get(name, 0)) for name in {*sound, *came})
    return moved < 0.05, (
        f"expected a warning, or what the sound rows give for rank 1 in steps {steps}, {sound}; came no warning, and "
        f"{came}")


main(case)
