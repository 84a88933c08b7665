#!/usr/bin/python3
"""A job ends before its aggregators have started. The agents put all rows on two stores, and their hosts are given
back. The aggregators then start, but save nothing and never exit, and `status` says that no process has started.

Promises: "Roles start in any order" (docs/cluster.md#starting-the-roles); the aggregators read sealed rows from the
stores (docs/cluster.md#giving-a-host-back).

Trigger: the agents have left when the aggregators start. In the control they leave afterwards.

Cause: KeepingAggregator::tend (src/salvage/keeping_aggregator.cc) looks for segments only once the plan has a tree, and
the root learns the number of ranks only from an agent.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(aggregators=["a0"])
    lab.stores()
    lab.agent("h0")
    lab.launch([("h0", "s:20:100")] * 2)
    lab.books()
    if not CONTROL:
        lab.stop("agent-h0")
        if "is on two stores" not in lab.log("agent-h0"):
            raise SetUp("the agent did not hand its rows over")
    lab.aggregator(0)
    wait_for(lab.has_ended, 30, 0.5)
    return lab.settled() == 100, f"expected the 100 sealed steps to be saved; came {lab.settled()}"


main(test)
