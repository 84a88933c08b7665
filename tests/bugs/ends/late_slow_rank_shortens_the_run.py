#!/usr/bin/python3
"""With NO fault, a run of 18 s is saved as one of 12 s, if its slowest rank called laggard_init late.

Promises: A2, T8 (a step ends when its last rank ends it). Trigger: rank 1 calls laggard_init 6 s after rank 0, and its
steps take twice as long; they do not wait for each other. Cause: measured_length_ns (tree/root/block_manifest.cc) ends
a step at the greatest AGE of a rank (`since_open_ns`), so rank 1's ends count 6 s too early, and steps get rank 0's
length. Ticks that follow are dated too early by as much. CONTROL=1 lets both call laggard_init together.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h")
    program = lab.compile("app", APP, "-llaggard")
    start = time.monotonic_ns() + 10**9
    env = {**os.environ, "LAGGARD_RINGS": str(lab.rings("h")), "NO_WAIT_REGION": "1"}
    late = (start, "i:6000:1 s:100:120") if CONTROL else (start + 6 * 10**9, "s:100:120")
    for rank, (at, phases) in enumerate([(start, "i:6000:1 s:50:120"), late]):
        words = [program, str(rank), "2", str(at), *phases.split()]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env=env)
    lab.books()
    lab.await_end()
    saved, length = lab.saved_until(), lab.length()
    return 17 < saved < 19 and 17 < length < 19, f"expected a run of 18 s; got {saved:.1f} of {length:.1f} s"


main(test)
