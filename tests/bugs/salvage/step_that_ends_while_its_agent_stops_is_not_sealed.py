#!/usr/bin/python3
"""A step has gone on for 20 s, with calls. Two stores are out, and the agents get SIGTERM. The step ends 1.5 s later.
The agents exit with 0, and seal neither that step nor its time. The trace lacks it, with no gap or warning.

Promises: rows that are not on two stores 6 s after SIGTERM go to `--rows` (G3); nothing is dropped silently (B7).
Trigger: the step ends while the agents stop. With CONTROL=1 it goes on, and is saved as ticks.
Cause: an agent seals a running rank only if it lacks rows from before the signal, or is overdue with a step.
"""
import json
import shutil
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for

AGENTS = ["agent-h0", "agent-h1"]


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([(host, f"s:100:16 n:100:{900 if CONTROL else 200} s:100:900") for host in ("h0", "h1")])
    lab.at(15)
    if lab.settled() != 16:
        raise SetUp("the first steps were not saved")
    for name in ("store0", "store1"):
        lab.kill(name)
    lab.at(20.2)
    for name in AGENTS:
        lab.signal(name, 15)
    statuses = [lab.roles[name].wait() for name in AGENTS]
    for rank, host in enumerate(("h0", "h1")):
        lab.ranks[rank].kill()
        shutil.rmtree(lab.rings(host))
    lab.kill("aggregator0")
    for name in ("store0", "store1"):
        lab.start(name)
    trace, rows = lab.folder / "run.lag", lab.folder / "run.rows"
    flags = ["--rows", rows] if rows.exists() else []
    if not wait_for(lambda: lab.ask("close", lab.run, *flags, "--out", trace).returncode == 0, 20):
        raise SetUp("the run could not be closed")
    words = [lab.laggard, "slowest", trace, "--regions", "work", "--json"]
    listed = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()
    seconds = sum(json.loads(line)["sum_ns"] for line in listed) / 2e9
    return seconds >= 18, f"expected the 20 s before the signal; got {seconds:.1f}; the agents exited with {statuses}"


main(test)
