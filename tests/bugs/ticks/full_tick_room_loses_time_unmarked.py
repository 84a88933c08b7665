#!/usr/bin/python3
"""With NO fault, a run in ticks with the smallest rings is saved with part of its time missing, and no gap.

Trigger: ticks, 83 regions, and rings of the size that short memory gives (6,144 bytes for rows).
CONTROL=1 has rings of the usual size.
"""
from lib.cluster import CONTROL, SetUp, main

RUNS = 8


def test(lab):
    lab.cluster()
    lab.stores()
    env = {"LAGGARD_WINDOWS": "clock", "MORE_REGIONS": "80", **({} if CONTROL else {"LAGGARD_RING_BYTES": "6144"})}
    jobs = {f"r{n}": lab.launch_apart(f"r{n}", "n:20:750", env) for n in range(RUNS)}
    saved = []
    for lab.run, (_, ranks) in jobs.items():
        if any(rank.wait() for rank in ranks):
            raise SetUp("a rank failed")
        lab.await_end()
        turns = sum(line["of"].get(0, 0) for line in lab.exact("count")) // 1_000_000
        saved.append("a gap" if lab.gaps() else turns)
    return all(turns in (750, "a gap") for turns in saved), f"expected 750 turns or a gap in each run; got {saved}"


main(test)
