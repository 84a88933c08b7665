#!/usr/bin/python3
"""One rank dies while its agent is away. All ranks lose every tick from then until the agent is back, though their
rings have them. Release 1.4.0 saves them all, and rightly.

Promises: a death costs only the step that it cuts short, and the others stay traced
(docs/groups.md#ranks-that-finish-or-die); a failure shorter than the rings costs no data (docs/cluster.md#failures).

Trigger: a rank that makes calls every 100 ms dies 1 s into an outage of 15 s. In the control it dies 1 s before that.

Cause: only the agent looked at the process, and a gap is made of all ticks in which a rank may have hung.
"""
from lib import timetable
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    ranks = [("h0", "n:100:250"), ("h1", "n:100:250"), ("h1", f"n:100:{40 if CONTROL else 60} d:50:1")]
    timetable.launch(lab, ranks, {"LAGGARD_WINDOWS": "clock"})
    lab.at(5)
    lab.kill("agent-h1")
    lab.at(20)
    lab.start("agent-h1")
    timetable.books(lab)
    lab.await_end()
    gaps = lab.gaps()
    return not gaps, f"expected no gap; came {gap_text(gaps)}, {sum(g['wall_ns'] for g in gaps) / 1e9:.1f} s of 25"


main(test)
