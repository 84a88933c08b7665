#!/usr/bin/python3
"""A job starts before its aggregators. A host is given back while its rank runs: the agent seals the steps on two
stores, and exits with 0. The aggregators then start and fetch that segment, but make all its steps a `missing` gap.

Promises: "Roles start in any order"; "If ranks still run [...] the agent seals those steps too", and "the aggregators
read them from there" (docs/cluster.md#giving-a-host-back).

Trigger: no aggregator ran before the signal. In the control they ran for a moment.

Cause: KeepingAggregator::open_rings (src/salvage/keeping_aggregator.cc) leaves a segment of running ranks without the
run's clock to a later agent, also when none comes and the root gives those ranks up.
"""
import shutil

from lib.case import require
from lib.cluster import CONTROL, SetUp, gap_text, main


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 15, "--block-seconds", 600])
    lab.stores()
    lab.agent("h0")
    lab.agent("h1")
    if CONTROL:
        lab.aggregator(0)
        require(lambda: lab.root() is not None, 20, "a root")
    lab.launch([("h0", "s:100:150"), ("h1", "s:100:3000")])
    lab.at(4)
    if CONTROL:
        lab.kill("aggregator0")
    lab.stop("agent-h1")
    if lab.roles["agent-h1"].returncode or "is on two stores" not in lab.log("agent-h1"):
        raise SetUp("the agent did not hand its rows over")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.aggregator(0)
    lab.await_end(45)
    gaps = [gap for gap in lab.gaps() if gap["first_step"] < 35]
    return not gaps, f"expected the steps before the signal to be saved; came {gap_text(gaps)}"


main(test)
