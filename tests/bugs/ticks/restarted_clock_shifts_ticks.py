#!/usr/bin/python3
"""A host whose agent first meets a restarted root has its time saved seconds too early.

Trigger: one host's agent starts late, when the only aggregator has just been restarted and the other agent is paused
for three seconds. Both ranks are idle for two seconds at the same moment. CONTROL=1 pauses no agent, and starts the
late one before the restart.
"""
import signal

from lib.cluster import CONTROL, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    phases = "n:20:450 i:2000:1 n:20:500"
    lab.launch([("h0", phases), ("h1", phases)], {"LAGGARD_WINDOWS": "clock"})
    lab.at(10)
    if CONTROL:
        lab.agent("h1")
    lab.at(12)
    if not CONTROL:
        lab.signal("agent-h0", signal.SIGSTOP)
    lab.restart_root()
    if not CONTROL:
        lab.agent("h1")
    lab.at(15)
    lab.signal("agent-h0", signal.SIGCONT)
    lab.books()
    lab.await_end()
    lines, gaps = lab.exact("work"), lab.gaps()
    apart = sum(abs(line["of"].get(0, 0) - line["of"].get(1, 0)) for line in lines) / 1e9
    return (
        not gaps and bool(lines) and apart < 1.5,
        f"expected the same work in each tick; got {apart:.1f} s of differences, and {gap_text(gaps)}",
    )


main(test)
