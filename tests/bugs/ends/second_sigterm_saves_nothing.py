#!/usr/bin/python3
"""After one SIGTERM, a later one to the agent of slower ranks saves nothing, and their whole steps are lost.

Trigger: ranks go at different speeds, or some have finished. An aggregator is restarted with SIGTERM. Later the
slower host's agent gets SIGTERM, as when that host is drained. It waits its 8 s and exits with the steps unsaved.
CONTROL=1 leaves out the first SIGTERM.
"""
import time

from lib.cluster import CONTROL, SetUp, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([("h0", "s:100:60")] * 2 + [("h1", "s:700:60")] * 2, {"NO_WAIT_REGION": "1"})
    lab.at(6)
    root = lab.root()
    if root is None:
        raise SetUp("no root")
    if not CONTROL:
        lab.stop("agent-h0")
        lab.start("agent-h0")
    lab.at(24)
    whole = int((time.monotonic() - lab.t0) / 0.7) - 1
    lab.stop("agent-h1")
    saved = lab.settled()
    if lab.root() != root or any(w["cut"] == "clock" for w in lab.windows()):
        raise SetUp("the run did not go as planned")
    return saved >= whole, f"expected the {whole} whole steps saved when the agent had exited; got {saved}"


main(test)
