#!/usr/bin/python3
"""All roles of a job are down while its ranks finish, and an operator closes the run. When the roles are back, the
agents exit with 0 and hand nothing over. The trace lacks the rings' steps, and neither it nor `close` says so.

Promises: rows that come after a `close` can still go into a file (docs/stores.md#closing-a-run-that-was-killed); take
    a host after its agent's status 0 (G1); nothing is lost silently (B7).
Trigger: the aggregators come back too. With CONTROL=1 only the agents do, which then hear of the end from the stores.
Cause: a root that reads the log's end sets `keeps_rows` only if the end has `may_lack_rows`, not if `close` made it.
"""
import json
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for

AGGREGATORS, AGENTS = ["aggregator0", "aggregator1", "aggregator2"], ["agent-h0", "agent-h1"]


def test(lab):
    lab.cluster(flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:80") for host in ("h0", "h0", "h1", "h1")])
    if not wait_for(lambda: lab.settled() >= 16, 20):
        raise SetUp("nothing was saved")
    for name in AGGREGATORS + AGENTS:
        lab.kill(name)
    lab.books()
    if not wait_for(lambda: lab.ask("close", lab.run).returncode == 0, 20):
        raise SetUp("the run could not be closed")
    for name in AGENTS if CONTROL else AGGREGATORS + AGENTS:
        lab.start(name)
    statuses = [lab.roles[name].wait(30) for name in AGENTS]
    trace = lab.folder / "run.lag"
    done = lab.ask("close", lab.run, "--out", trace)
    listed = subprocess.run([lab.laggard, "windows", trace, "--json"], capture_output=True, text=True, check=True)
    saved = sum(w["steps"] for w in map(json.loads, listed.stdout.splitlines()) if w["state"] == "saved")
    return saved == 80, (
        f"expected 80 saved steps; got {saved}. The agents exited with {statuses}, "
        f"and `close` with {done.returncode}, saying {done.stderr!r}"
    )


main(test)
