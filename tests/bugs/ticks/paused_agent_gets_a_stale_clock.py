#!/usr/bin/python3
"""An agent that is paused across the launch saves its rank's ticks at the wrong time, with no gap.

Promises: T8, T10. Trigger: h1's agent is stopped from before the ranks start until 8 s after. Cause (by reading): its
first reading of the run's clock is from a message that waited 8 s in its socket. ProcessRing::follow fixes `base_ns`
from that, and `drift_ns` mends only later pieces. CONTROL=1 does not pause it.
"""
import signal
import time

from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([], delay=0)  # Compiles the program.
    if not wait_for(lambda: lab.root() is not None, 10):
        raise SetUp("no root")
    time.sleep(2)
    if not CONTROL:
        lab.signal("agent-h1", signal.SIGSTOP)
    lab.launch([("h0", "n:20:600"), ("h1", "n:20:600")], {"LAGGARD_WINDOWS": "clock"})
    lab.at(8)
    lab.signal("agent-h1", signal.SIGCONT)
    lab.books()
    lab.await_end()
    lead = most = 0
    for line in lab.exact("work"):
        lead += line["of"].get(1, 0) - line["of"].get(0, 0)
        most = max(most, abs(lead))
    return most < 1e9, f"expected two equal ranks to keep together; one got {most / 1e9:.1f} s ahead"


main(test)
