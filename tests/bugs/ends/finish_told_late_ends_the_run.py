#!/usr/bin/python3
"""An outage past the deadline ENDS a live run, if an agent that was away tells of ranks that finished long before.

Promise: docs/cluster.md, saving waits for an agent that is paused, and every step is saved or marked as a gap.
Trigger: ranks 2-3 finish at 2 s, while their agent is paused. It returns at 11 s, as the other agent is paused for
14 s, with a deadline of 2 s. CONTROL=1 leaves the first pause out.
Cause: the root dated an ending by when it heard of it, so the job seemed to have ended as the other host fell silent.
"""
import signal

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 2])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:260")] * 2 + [("h1", "s:100:20")] * 2)
    lab.at(1.5)
    if not CONTROL:
        lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(11)
    lab.signal("agent-h0", signal.SIGSTOP)
    lab.signal("agent-h1", signal.SIGCONT)
    lab.at(25)
    lab.signal("agent-h0", signal.SIGCONT)
    lab.books()
    lab.await_end()
    return lab.settled() == 260, f"expected 260 steps, saved or marked; got {lab.settled()}, {gap_text(lab.gaps())}"


main(test)
