#!/usr/bin/python3
"""Once the budget is spent, a failover makes the run wait for finished ranks, so that it ends only at the deadline.

Trigger: one host's ranks finish early, and its agent gets SIGTERM. The run then spends its budget, and the root is
restarted. CONTROL=1 leaves the root alone.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(flags=["--budget", 4200, "--block-steps", 4])
    lab.roles_for("h0", "h1")
    lab.launch(
        [("h0", "s:100:350")] * 2 + [("h1", "s:100:2")] * 2, {"NO_WAIT_REGION": "1", "LAGGARD_RING_BYTES": "1024"}
    )
    lab.at(2)
    lab.stop("agent-h1")
    if not wait_for(lambda: "the budget is spent" in lab.log(f"aggregator{lab.root()}"), 20):
        raise SetUp("the budget was not spent")
    lab.at(30)
    if not CONTROL:
        lab.restart_root()
    lab.books()
    wait_for(lab.has_ended, 20, 0.5)
    state = lab.lines("info", lab.run)[0]["state"]
    return state == "finished", f"expected a finished run 20 s after its ranks; got one that is {state}"


main(test)
