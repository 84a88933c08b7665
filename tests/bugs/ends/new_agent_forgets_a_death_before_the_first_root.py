#!/usr/bin/python3
"""An agent sees a rank die before the aggregators have started, and is later restarted at once. All ranks lose every
tick from that death until the restart. Release 1.4.0 saves them all.

Promises: such ticks are a gap only "if its agent was away for over 3.5 s at the time"
(docs/windows.md#hangs-and-kills); roles start in any order and restart alike (docs/cluster.md#starting-the-roles).

Trigger: that restart. The control has none.

Cause: an agent noted what it saw of a process in its ring only once it followed that ring.
"""
from lib import timetable
from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster()
    lab.stores()
    for host in ("h0", "h1"):
        lab.agent(host)
    ranks = [("h0", "n:100:200"), ("h1", "n:100:200"), ("h1", "n:100:30 d:50:1")]
    timetable.launch(lab, ranks, {"LAGGARD_WINDOWS": "clock"})
    lab.at(14)
    if not CONTROL:
        lab.kill("agent-h1")
        lab.start("agent-h1")
    for index in range(3):
        lab.aggregator(index)
    timetable.books(lab)
    lab.await_end()
    gaps = lab.gaps()
    return not gaps, f"expected no gap; came {gap_text(gaps)}, {sum(g['wall_ns'] for g in gaps) / 1e9:.1f} s of 20"


main(test)
