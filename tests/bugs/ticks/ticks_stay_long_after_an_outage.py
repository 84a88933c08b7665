#!/usr/bin/python3
"""After an outage, ticks stay 10 s long for the rest of the run, if a rank idles or a finished host is given back.

Trigger: a run in ticks with rings of 64 KB, whose agent is stopped for 16 s. Meanwhile the other host's ranks enter
a long wait. With DRAIN=1 they finish 2 s after the outage instead, and their agent gets SIGTERM: that shows it in
about three runs of five.
CONTROL=1 leaves the agent running, and no rank idle.
"""
import os
import signal

from lib.cluster import CONTROL, SetUp, main

IDLE = os.environ.get("DRAIN") != "1" and not CONTROL


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    env = {"LAGGARD_WINDOWS": "clock", "LAGGARD_RING_BYTES": "65536", "MORE_REGIONS": "37"}
    lab.launch([("h0", "n:20:2800")] * 2 + [("h1", "n:20:700 h:42000:1" if IDLE else "n:20:1000")] * 2, env, 1.5)
    lab.at(2)
    lab.signal("agent-h0", signal.SIGSTOP)
    lab.at(18)
    lab.signal("agent-h0", signal.SIGCONT)
    lab.at(20.5)
    if not CONTROL and not IDLE:
        lab.signal("agent-h1", signal.SIGTERM)
    lab.books()
    lab.await_end()
    ticks = [cut["tick_ns"] / 1e9 for cut in lab.lines("info", lab.run)[0]["cuts"]]
    if max(ticks) < 2:
        raise SetUp(f"the outage did not lengthen the ticks: {ticks}")
    return ticks[-1] <= 1.28, f"expected the usual ticks again 38 s after the outage; they were {ticks} s"


main(test)
