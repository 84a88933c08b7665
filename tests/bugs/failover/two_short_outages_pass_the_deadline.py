#!/usr/bin/python3
"""Two outages that overlap, each shorter than the deadline, make a gap that blames the second host.

Trigger: with a deadline of 20 s, one agent is stopped for 15 s. Another is stopped 4 s before the first returns,
for 17 s. The rings hold 200 s.
CONTROL=1 leaves the first outage out.
"""
import signal

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(flags=["--deadline-seconds", 20])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:50:700")] * 2 + [("h1", "s:50:700")] * 2, delay=1.5)
    stop, go = signal.SIGSTOP, signal.SIGCONT
    for second, host, number in ((3, "h0", stop), (14, "h1", stop), (18, "h0", go), (31, "h1", go)):
        lab.at(second)
        if host == "h1" or not CONTROL:
            lab.signal(f"agent-{host}", number)
    lab.books()
    lab.await_end()
    return not lab.gaps() and lab.settled() == 700, f"expected 700 saved steps; got {gap_text(lab.gaps())}"


main(test)
