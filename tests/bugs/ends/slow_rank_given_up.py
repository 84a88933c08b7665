#!/usr/bin/python3
"""A slow process whose agent is in touch is given up at the deadline, because ANOTHER host's agent is away for 6 s.

Trigger: rank 0 spends longer than --deadline-seconds in one step, while the others run on. Meanwhile the agent of a
host that has already delivered those steps is killed, and started again 6 s later. CONTROL=1 leaves the agent
alone.
"""
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 12])
    lab.roles_for("h0", "h1")
    slow, others = "s:200:10 l:30000:1 s:20:49", "s:200:60 h:21000:1"
    lab.launch([("h0", slow), ("h0", others), ("h1", others), ("h1", others)], {"LAGGARD_WINDOWS": "steps"})
    lab.at(22)
    if not CONTROL:
        lab.kill("agent-h1")
        lab.at(28)
        lab.start("agent-h1")
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    longest = max(line["of"].get(0, 0) for line in lab.exact("work")) / 1e9
    return (
        not gaps,
        (
            f"expected no gap and rank 0's step of 30 s, since its agent never left; got {gap_text(gaps)}, "
            f"and rank 0's longest step is {longest:.1f} s"
        ),
    )


main(test)
