#!/usr/bin/python3
"""An agent's outage past the deadline ENDS a live run, with no gap, if some ranks elsewhere have finished.

Trigger: one host's ranks finish early. The other host's agent is later stopped for 16 s, with a deadline of 10 s.
Its ranks go on for 10 s after it is back.
CONTROL=1 has all ranks on the host whose agent is stopped.
"""
import signal

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:350")] * 2 + [("h0" if CONTROL else "h1", "s:100:20")] * 2, delay=1.5)
    lab.at(9)
    lab.signal("agent-h0", signal.SIGSTOP)
    lab.at(25)
    lab.signal("agent-h0", signal.SIGCONT)
    lab.books()
    lab.await_end()
    return lab.settled() == 350, f"expected 350 steps, saved or marked; got {lab.settled()}, {gap_text(lab.gaps())}"


main(test)
