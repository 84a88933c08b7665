#!/usr/bin/python3
"""Ranks that have finished, with all their rows saved, are waited for again after a failover, and the rest of the
run becomes a gap.

Trigger: one host's ranks finish early. Once the trace holds all their steps and their departure, that host's agent
is stopped with SIGTERM, as when the host is given back. Saving goes on well. Then the root is restarted. (In ticks,
a change of their length does the same with no fault.) CONTROL=1 leaves the root alone.
"""
from lib.cluster import CONTROL, SetUp, main, wait_for


def test(lab):
    lab.cluster(flags=["--block-steps", 16, "--deadline-seconds", 15])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:400")] * 2 + [("h1", "s:100:10")] * 2, {"NO_WAIT_REGION": "1"})
    lab.at(3.5)
    if not wait_for(lambda: lab.lines("info", lab.run)[0]["departures"], 5):
        raise SetUp("the departure was not saved")
    lab.stop("agent-h1")
    lab.at(16)
    before = lab.settled()
    if not CONTROL:
        lab.restart_root()
    return lab.outcome(
        f"the whole run, as ranks 2-3 had finished and {before} steps were saved without them by second 16"
    )


main(test)
