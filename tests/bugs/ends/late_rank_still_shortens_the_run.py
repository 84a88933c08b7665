#!/usr/bin/python3
"""With no fault, a run of 18 s is still saved as one of 12 s if a rank begins late: late_slow_rank_shortens_the_run.

Promises: A2, T8, and `elapsed_ns`, "the time from the run's start to the end of its last saved step".
Trigger: two ranks that do not wait for each other end 120 steps of 0.1 s. One calls laggard_init 6 s after the other.
CONTROL=1 lets it call that in time, and then idle for 6 s.
Cause: age_at() now knows the true end, but measured_length_ns() clamps each step to the longest length that a rank
measured, so the 6 s are never made up. Ticks that follow are dated too early by as much.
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
    for rank, (at, phases) in enumerate([(start, "s:100:120"), late]):
        words = [program, str(rank), "2", str(at), *phases.split()]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env=env)
    lab.books()
    lab.await_end()
    saved, length = lab.saved_until(), lab.length()
    return 17 < saved < 19 and 17 < length < 19, f"expected a run of 18 s; got {saved:.1f} of {length:.1f} s"


main(test)
