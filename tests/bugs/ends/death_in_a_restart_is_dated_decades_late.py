#!/usr/bin/python3
"""A rank that dies while the aggregators are down is said to have died 79 years later, so the wrong rank "died first".

Promise: `info` and `report` say who died first, where and when (docs/groups.md#ranks-that-finish-or-die).

Trigger: the ranks have the setting `windows` at `steps`. The aggregator and the agent of its host are killed, a rank
on another host dies, and they start again. That host's agent is heard 4 s later. A second rank dies afterwards. In the
control the first agent keeps running.

Cause: the new root has only a stand-in for the run's clock, and the new agent tells that to rings without ticks, for
which `RingClock::suits` always holds. Their opening is then the census's first start, from which deaths are counted.
"""
import signal
import time

from lib.cluster import CONTROL, main


def test(lab):
    lab.cluster(aggregators=["h0"], flags=["--block-steps", 32])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:180") for host in ("h0", "h1", "h1")], {"LAGGARD_WINDOWS": "steps"})
    restarted = ["aggregator0"] + ([] if CONTROL else ["agent-h0"])
    lab.at(4)
    for name in restarted:
        lab.kill(name)
    lab.at(5)
    lab.ranks[1].kill()
    killed_at = time.monotonic() - lab.t0
    lab.at(8)
    lab.signal("agent-h1", signal.SIGSTOP)
    for name in restarted:
        lab.start(name)
    lab.at(12)
    lab.signal("agent-h1", signal.SIGCONT)
    lab.at(16)
    lab.ranks[2].kill()
    lab.await_end()
    deaths = lab.lines("info", lab.run)[0]["deaths"]
    came = {death["ranks"][0]["first"]: round(death["earliest_ns"] / 1e9, 1) for death in deaths}
    return list(came) == [1, 2] and came[1] < killed_at + 1, (
        f"expected rank 1 to die at 5 s and rank 2 at 16 s; came {came}")


main(test)
