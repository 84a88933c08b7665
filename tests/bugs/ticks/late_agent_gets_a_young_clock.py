#!/usr/bin/python3
"""An agent that starts just after the aggregators have restarted has its ranks' ticks saved at the wrong times.

Trigger: a run in ticks. One host's agent is late. The aggregator and the other agent are killed, and then all are
started: the aggregator, the late agent, and 2 s later the other agent.
CONTROL=1 starts the two agents in the other order.
"""
import time

from lib.cluster import CONTROL, SetUp, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.roles_for("h0")
    lab.launch([("h0", "n:20:1000")] * 2 + [("h1", "n:20:1000")] * 2, env={"LAGGARD_WINDOWS": "clock"})
    lab.at(8)
    lab.kill("aggregator0")
    lab.kill("agent-h0")
    lab.start("aggregator0")
    for host in ("h0", "h1") if CONTROL else ("h1", "h0"):
        lab.agent(host)
        time.sleep(2)
    lab.books()
    lab.await_end()
    lines, windows = lab.exact("work"), {w["first_step"]: w for w in lab.windows()}
    if not lines:
        raise SetUp("nothing was saved")
    idle = sum(windows[x["first_step"]]["wall_ns"] for x in lines if x["of"].get(0, 0) and not x["of"].get(2, 0)) / 1e9
    most = max(line["of"].get(2, 0) for line in lines) / 1e9
    return (
        idle < 1 and not lab.gaps(),
        (
            f"expected rank 2 at work throughout; it is saved as zero for {idle:.1f} s, "
            f"with {most:.1f} s in one tick, and {gap_text(lab.gaps())}"
        ),
    )


main(test)
