#!/usr/bin/python3
"""With NO fault, a run of 19 s is saved as one of 25 s. After a gap (GAP=1) it is saved as one of 50 years.

Trigger: ranks end 30 steps, one of them 6 s ahead. One finishes then, and the others write output without steps. They
end with a burst of steps, so that the run turns to ticks.
With GAP=1 nobody is ahead, and the last steps are a gap, by an agent's outage.
CONTROL=1 has that rank write output too.
"""
import os
import signal

from lib.cluster import CONTROL, SetUp, main

GAP = os.environ.get("GAP") == "1"


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 4, "--block-steps", 16] if GAP else [])
    lab.roles_for("h0", "h1")
    steps, output = ("s:100:30", "n:100:200") if GAP else ("s:300:30", "n:100:100")
    both = f"{steps} {output} s:0:20000"
    ranks = [("h0", both if GAP else "s:100:30 n:100:160 s:0:20000"), ("h1", both), ("h1", both if CONTROL else steps)]
    lab.launch(ranks, env={"NO_WAIT_REGION": "1"}, delay=1.5)
    if GAP:
        lab.at(2.2)
        lab.signal("agent-h0", signal.SIGSTOP)
        lab.at(19)
        lab.signal("agent-h0", signal.SIGCONT)
    lived = max(book["lived_ns"] for book in lab.books()) / 1e9
    lab.await_end()
    last = lab.windows()[-1]
    if last.get("cut") != "clock" or bool(lab.gaps()) != GAP:
        raise SetUp(f"the run went another way: {last}, {lab.gaps()}")
    length = (last["begin_ns"] + last["wall_ns"]) / 1e9
    return abs(length - lived) < 1.5, f"expected a run of {lived:.1f} s; got {length:.1f} s"


main(test)
