#!/usr/bin/python3
"""An aggregator that is first started at another address than planned refuses the sealed rows of a rank that began
12 s after the other. No step is saved. Release 1.4.0 saves all.

Promise: G1 (a host whose ranks ended may leave once its agent exits).
Trigger: that late start. With CONTROL=1 the rank is 2 s late.
Cause: a segment with another digest of the aggregators was taken only if it began within 10 s of a ring that is heard.
"""
from lib import timetable
from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.kept import saved_in


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    for host in ("h0", "h1"):
        lab.agent(host)
    timetable.launch(lab, [("h0", "s:100:300"), ("h1", "s:10:100")], {"LAGGARD_WINDOWS": "steps"},
                     late={1: 2 if CONTROL else 12})
    lab.ranks[1].wait()
    lab.stop("agent-h1")
    if lab.roles["agent-h1"].returncode or "is on two stores" not in lab.log("agent-h1"):
        raise SetUp("the rows were not sealed")
    lab.kill("agent-h0")
    lab.cluster(aggregators=["a1"])
    lab.aggregator(0)
    lab.agent("h0")
    timetable.books(lab)
    wait_for(lab.has_ended, 20, 0.5)
    lab.stop("aggregator0")
    print(lab.log("aggregator0"), lab.ask("close", "run"))
    saved = saved_in(lab.windows())
    return saved >= 300, f"expected 300 steps; came {saved}"


main(test)
