#!/usr/bin/python3
"""A rank that hangs and is then killed while its agent stands still is saved as dead from the agent's last look on.
The ticks of the hang are saved with no gap and no time of that rank, though it was in its work all along. `report`
then says that no process worked, and the rank that kept all others waiting is in no list of the slowest.

Promise: every value of a saved window is within 2% and its ten slowest are exact, and a window that is not whole is a
gap (the brief). A process that stays in one region, or is stopped, gets ticks for as long as it lives
(docs/windows.md#hangs-and-kills).

Trigger: in ticks, a rank stays in its work and its agent is stopped for 15 s, as on a host that is out of memory. The
rank is killed, and the agent then runs again. In the control the agent runs again two seconds before that kill.

Cause: a life ended at the earliest time of its death, and the rank counted as absent from all ticks in which it may
still have lived.
"""
import signal

from lib import timetable
from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    ranks = [("h0", "n:100:50 w:20000:1")] * 3 + [("h1", "n:100:50 d:16000:1")]
    timetable.launch(lab, ranks, {"LAGGARD_WINDOWS": "clock"})
    lab.at(6.5)
    lab.signal("agent-h1", signal.SIGSTOP)
    lab.at(19 if CONTROL else 21.5)
    lab.signal("agent-h1", signal.SIGCONT)
    timetable.books(lab)
    lab.await_end()
    print(lab.ask("report", lab.run).stdout.split("Where")[0])
    work = {line["first_step"]: line["of"].get(3, 0) for line in lab.exact("work")}
    in_hang = [w for w in lab.windows() if w["state"] == "saved" and 7e9 < w["begin_ns"] < 20e9 - w["wall_ns"]]
    wrong = [w for w in in_hang if work[w["first_step"]] < 0.9 * w["wall_ns"]]
    return not wrong, (f"expected rank 3's work in each saved tick from 7 to 20 s, or a gap; came {len(wrong)} of "
                       f"{len(in_hang)} saved ticks without it, {sum(w['wall_ns'] for w in wrong) / 1e9:.1f} s in all")


main(test)
