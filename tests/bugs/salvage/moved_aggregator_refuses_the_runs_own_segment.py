#!/usr/bin/python3
"""An aggregator that is first started at another address than planned refuses the run's own sealed rows, and they are
lost.

The aggregator's host is down as the job begins. One host's rank finishes, and its agent seals the rows on two stores
and exits with 0. The operator names another host for the aggregator, and starts the other agent again.

Promise: G1 (a host whose ranks ended may leave once its agent exits).
Trigger: the aggregators' addresses change before the first record. With CONTROL=1 the planned host comes back.
Cause: another digest of the aggregators counted as proof of another job.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for
from lib.kept import saved_in
from lib.orders import gaps_in, launch

STEPS = 600


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    for host in ("h0", "h1"):
        lab.agent(host)
    ranks = launch(lab, [("h0", f"s:10:{STEPS}"), ("h1", "s:10:200")], {"LAGGARD_WINDOWS": "steps"})
    ranks[1].wait()
    lab.stop("agent-h1")
    if lab.roles["agent-h1"].returncode or "is on two stores" not in lab.log("agent-h1"):
        raise SetUp("the rows were not sealed")
    lab.kill("agent-h0")
    lab.cluster(aggregators=["a0" if CONTROL else "a1"])
    lab.aggregator(0)
    lab.agent("h0")
    ranks[0].wait()
    wait_for(lab.has_ended, 30, 0.5)
    lab.stop("aggregator0")
    print(lab.log("aggregator0"), lab.ask("close", "run"), list(lab.folder.glob("data*/segments/*")))
    windows = lab.windows()
    return saved_in(windows) >= STEPS, f"expected {STEPS} steps; came {saved_in(windows)}, with {gaps_in(windows)}"


main(test)
