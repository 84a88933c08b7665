#!/usr/bin/python3
"""With NO fault of the tracer, a young run gets ticks of 5 to 20 s, so that a kill loses most of it, unmarked.

Trigger: ticks, 250 regions and rings of 64 KB, which is what 256 ranks get in a container's 64 MB of /dev/shm.
CONTROL=1 has rings of the usual size.
"""
import time

from lib_core import CONTROL, main

RUNS = 8


def launch(lab, run, env):
    """On a host and an aggregator of its own."""
    own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
    lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0])
    lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
    lab.launch([(run, "n:20:750")] * 2, env={"LAGGARD_WINDOWS": "clock", **env}, delay=1 + 0.33 * int(run[1:]))
    return lab.t0, list(lab.ranks.values())


def test(lab):
    lab.cluster()
    for index in range(3):
        lab.store(index)
    lab.await_stores()
    env = {"MORE_REGIONS": "250", **({} if CONTROL else {"LAGGARD_RING_BYTES": "65536"})}
    jobs = {f"r{n}": launch(lab, f"r{n}", env) for n in range(RUNS)}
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
