#!/usr/bin/python3
"""In ticks, an outage makes a `ring_full` gap if a host with fewer regions is given back during it.

Promises: T10 ("ticks double as a ring fills, so hours cost detail but no window"), T3, T6 (no recorder dropped a row).
Trigger: host h0's agent is paused for 21 s. Its rank has 40 regions, so its ticks double. Meanwhile h1's rank, with 3
regions, finishes, and its agent gets SIGTERM. CONTROL=1 leaves that agent running.
Cause: h1's rows still fit the schedule, so they go to the leaf as short ticks. advise_on_clock() then allows no longer
ones until those are settled, and h0's long pieces cannot be cut so finely: RowCutter::cut_span drops them.
"""
import os
import signal
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program = lab.compile("app", APP, "-llaggard")
    lab.t0 = time.monotonic() + 1
    for rank, (regions, phases) in enumerate([(37, "n:20:1800"), (0, "n:20:1100")]):
        env = {"LAGGARD_RINGS": str(lab.rings(f"h{rank}")), "MORE_REGIONS": str(regions), "LAGGARD_WINDOWS": "clock",
               "LAGGARD_RING_BYTES": "131072"}
        words = [program, str(rank), "2", str(int(lab.t0 * 1e9)), phases]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env={**os.environ, **env})
    lab.at(11)
    lab.signal("agent-h0", signal.SIGSTOP)
    lab.at(23)
    if not CONTROL:
        lab.stop("agent-h1")
    lab.at(32)
    lab.signal("agent-h0", signal.SIGCONT)
    return lab.outcome("no gap")


main(test)
