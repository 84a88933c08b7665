#!/usr/bin/python3
"""An agent is paused for 12 s, from a slow first step until the ranks have finished. All 50 steps are then saved as
14 ticks of 1.28 s, though every ring has them. Release 1.4.0 saves the steps.

Promise: a failure shorter than the rings costs no data (docs/cluster.md#failures).

Trigger: the pause outlasts the other host's rank by 4 s. In the control it ends before that rank.

Cause: the root takes up the standby as soon as all ranks that it hears have ended, and cannot go back to steps.
"""
import signal

from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    timetable.launch(lab, [(host, "h:12000:1 s:100:50") for host in ("h0", "h1")])
    lab.at(9)
    lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(15 if CONTROL else 21)
    lab.signal("agent-h1", signal.SIGCONT)
    timetable.books(lab)
    lab.await_end()
    about = timetable.info(lab)
    steps = about["saved_steps"] - about["clock_steps"]
    return steps == 50, f"expected 50 steps; came {steps}, and {about['clock_steps']} ticks"


main(test)
