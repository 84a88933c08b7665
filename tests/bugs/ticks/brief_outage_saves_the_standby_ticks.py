#!/usr/bin/python3
"""An agent is paused for 10 s just as a run turns to ticks. All of the run until the pause's end is then saved in ticks
of 1.28 s, though every ring has it in ticks of 80 ms or less.

Promises: the ticks of 1.28 s "are saved only if a host is lost" (docs/windows.md#when-the-clock-takes-over), and a
failure shorter than the rings costs no data (docs/cluster.md#failures).

Trigger: a run without steps, and a pause that begins before its first ticks are saved. In the control it begins later.

Cause: a run that had turned to ticks fell back to its standby after 6 s of silence.
"""
import signal

from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    timetable.launch(lab, [(host, "n:100:300") for host in ("h0", "h1")], {"LAGGARD_FIRST_STEP_SECONDS": "8"})
    pause_at = 14 if CONTROL else 7.7
    lab.at(pause_at)
    lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(pause_at + 10)
    lab.signal("agent-h1", signal.SIGCONT)
    timetable.books(lab)
    lab.await_end()
    long = [w["wall_ns"] / 1e9 for w in lab.windows() if w["wall_ns"] > 1e9]
    return not long, f"expected no tick of over a second; came {len(long)}, with {sum(long):.1f} s of the run's 30"


main(test)
