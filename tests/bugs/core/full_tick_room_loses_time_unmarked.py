#!/usr/bin/python3
"""With NO fault, a run in ticks with the smallest rings is saved with part of its time missing, and no gap.

Trigger: ticks, 83 regions, and rings of the size that short memory gives (6,144 bytes for rows).
CONTROL=1 has rings of the usual size.
"""
from lib_core import CONTROL, SetUp, main

RUNS = 8


def launch(lab, run, env):
    """On a host and an aggregator of its own."""
    own = ["--cluster", lab.file, "--run", run, "--aggregators", f"{lab.host(run)}:7100"]
    lab.start(f"aggregator-{run}", run, [lab.laggard, "aggregator", *own, "--index", 0])
    lab.start(f"agent-{run}", run, [lab.laggard, "agent", *own, "--rings", lab.rings(run)])
    lab.launch([(run, "n:20:750")] * 2, env={"LAGGARD_WINDOWS": "clock", **env}, delay=1 + 0.33 * int(run[1:]))
    return list(lab.ranks.values())


def test(lab):
    lab.cluster()
    for index in range(3):
        lab.store(index)
    lab.await_stores()
    env = {"MORE_REGIONS": "80", **({} if CONTROL else {"LAGGARD_RING_BYTES": "6144"})}
    jobs = {f"r{n}": launch(lab, f"r{n}", env) for n in range(RUNS)}
    saved = []
    for lab.run, ranks in jobs.items():
        if any(rank.wait() for rank in ranks):
            raise SetUp("a rank failed")
        lab.await_end()
        turns = sum(line["of"].get(0, 0) for line in lab.exact("count")) // 1_000_000
        saved.append("a gap" if lab.gaps() else turns)
    return all(turns in (750, "a gap") for turns in saved), f"expected 750 turns or a gap in each run; got {saved}"


main(test)
