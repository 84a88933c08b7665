#!/usr/bin/python3
"""A program has stopped marking steps. One host is given back, and its agent seals that time and exits with 0. The
aggregators then restart. The trace ends with the last step, and has none of the later time of any rank.

Promises: no later failure of an aggregator loses a given-back host's rows (G1); aggregators that start later read what
    a stopped agent sealed of ranks that have stopped marking steps (CHANGELOG.md#141).
Trigger: the aggregators restart, which CONTROL=1 leaves out. The time is then saved as ticks.
Cause: only agents send the standby, so a new leaf has none for a segment's ranks, and the run keeps its steps.
    `close` does not turn to ticks either.
"""
import json
import shutil
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for

AGGREGATORS = ["aggregator0", "aggregator1", "aggregator2"]


def test(lab):
    lab.cluster(flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:16 n:100:900") for host in ("h0", "h0", "h1", "h1")])
    lab.at(11)
    lab.stop("agent-h0")
    if lab.roles["agent-h0"].returncode or "is on two stores" not in lab.log("agent-h0"):
        raise SetUp("the agent sealed nothing")
    for rank in (0, 1):
        lab.ranks[rank].kill()
    shutil.rmtree(lab.rings("h0"))
    for name in [] if CONTROL else AGGREGATORS:
        lab.kill(name)
        lab.start(name)
    lab.at(26)
    for name in AGGREGATORS + ["agent-h1"]:
        lab.signal(name, 15)
    for name in AGGREGATORS + ["agent-h1"]:
        lab.roles[name].wait()
    trace = lab.folder / "run.lag"
    if not wait_for(lambda: lab.ask("close", lab.run, "--out", trace).returncode == 0, 15):
        raise SetUp("the run could not be closed")
    words = [lab.laggard, "slowest", trace, "--regions", "count", "--json"]
    listed = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()
    turns = sum(json.loads(line)["sum_ns"] for line in listed) / 4e6
    return turns >= 100, f"expected at least the 100 turns before the host's signal; got {turns:.0f}"


main(test)
