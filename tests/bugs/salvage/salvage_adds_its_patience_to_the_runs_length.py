#!/usr/bin/python3
"""Ranks were sealed while they ran, one host before the other. `close` saves a run that is longer than they ever were.

Promise: a trace's times are those that the processes measured (docs/spec/format.md).
Trigger: the aggregator is down, and both agents are stopped while the ranks run. With CONTROL=1 the ranks end first.
Cause: a running rank's last report dates the end of a last gap, and salvage reports in its own made-up time.
"""
import json
import signal
import subprocess
import time

from lib.case import require
from lib.cluster import CONTROL, main, sh


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([(host, f"s:100:{60 if CONTROL else 6000}") for host in ("h0", "h1")])
    require(lambda: lab.settled() >= 8, 30, "the first block")
    lab.kill("aggregator0")
    if CONTROL:
        lab.books()
    time.sleep(1)  # For an unsaved step.
    lab.stop("agent-h0")
    lab.signal("agent-h1", signal.SIGTERM)
    require(lambda: "sealed the unsaved rows" in lab.log("agent-h1") or lab.roles["agent-h1"].poll() is not None, 30,
            "the last segment")
    lived = time.monotonic() - lab.t0
    lab.roles["agent-h1"].wait(30)
    for i in range(3):
        lab.kill(f"store{i}")
    trace = lab.folder / "run.lag"
    sh(lab.laggard, "close", *(f"--data={lab.folder}/data{i}" for i in range(3)), "--out", trace)
    length = json.loads(subprocess.check_output([lab.laggard, "info", trace, "--json"]))["elapsed_ns"] / 1e9
    return length <= lived + 1, f"expected at most the {lived:.1f} s until the last seal; came {length:.1f} s"


main(test)
