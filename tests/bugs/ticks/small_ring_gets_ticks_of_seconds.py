#!/usr/bin/python3
"""With NO fault of the tracer, a young run gets ticks of 5 to 20 s, so that a kill loses most of it, unmarked.

Trigger: ticks, 250 regions and rings of 64 KB, which is what 256 ranks get in a container's 64 MB of /dev/shm.
CONTROL=1 has rings of the usual size.
"""
import time

from lib.cluster import CONTROL, main

RUNS = 8


def test(lab):
    lab.cluster()
    lab.stores()
    env = {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "250", **({} if CONTROL else {"LAGGARD_RING_BYTES": "65536"})}
    jobs = {f"r{n}": lab.launch_apart(f"r{n}", "n:20:750", env) for n in range(RUNS)}
    lived, lost = {}, []
    for run, (lab.t0, ranks) in jobs.items():
        lab.at(10)
        lived[run] = time.monotonic() - lab.t0
        for rank in ranks:
            rank.kill()
    for lab.run in jobs:
        lab.await_end()
        lost.append(round(lived[lab.run] - sum(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9, 1))
    return max(lost) <= 2.6, f"expected a kill after 10 s to lose at most 2.6 s; the runs lost {lost}"


main(test)
