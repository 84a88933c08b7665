#!/usr/bin/python3
"""A store that has refused a segment for the logs' sake stays `recovering` after a restart, on a nearly empty disk.

It wants its peers' segments, and refuses them itself. It still votes, but a rolling restart cannot go on.

Promise: S5 (a starting store is `recovering` only until it has copied its peers).
Trigger: one store's disk is only a little larger than the budget. With CONTROL=1 it has twice that room.
Cause: the rule that keeps room for the logs also refused the copies that a starting store fetches from its peers.
"""
from lib.case import require
from lib.cluster import CONTROL, main, sh, wait_for
from lib.orders import launch

BUDGET = 10_000_000


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--budget", BUDGET, "--block-steps", 8])
    (lab.folder / "data2").mkdir()
    size = 2 * BUDGET if CONTROL else BUDGET + 200_000
    sh("mount", "-t", "tmpfs", "-o", f"mode=0700,size={size}", "tmpfs", lab.folder / "data2")
    lab.roles_for("h0", "h1")
    launch(lab, [("h0", "r:39 s:100:3000"), ("h1", "r:39 s:1:3000")], {"LAGGARD_WINDOWS": "steps"})
    require(lambda: "is on two stores" in lab.log("agent-h1"), 40, "sealed rows")
    lab.stop("store2")
    lab.start("store2")
    right = wait_for(lambda: sum(line.get("state") == "serving" for line in lab.lines("runs")) == 3, 20, 0.5)
    return right, f"expected three serving stores; came {lab.lines('runs')[2]}"


main(test)
