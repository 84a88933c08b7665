#!/usr/bin/python3
"""A program with steps of 3 s stops marking them, and goes on making calls. A host is lost 18 s later. The trace has
nothing after the last step, of any rank. With steps of a minute that is up to ten minutes.

Promises: while a run waits for a step, a lost host takes no more than its last seconds (T13, docs/windows.md), or 8 s
    after its last step (README.md).
Trigger: the length of the steps. With CONTROL=1 they take 0.1 s.
Cause: the standby begins only after ten usual steps of calls.
"""
import json
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for

OTHERS = ["aggregator0", "aggregator1", "aggregator2", "agent-h0"]


def test(lab):
    lab.cluster(flags=["--block-steps", 16])
    lab.roles_for("h0", "h1")
    steps = "s:100:60" if CONTROL else "s:3000:2"
    lab.launch([(host, f"{steps} n:100:900") for host in ("h0", "h0", "h1", "h1")])
    lab.at(24)
    lab.kill("agent-h1")
    for rank in (2, 3):
        lab.ranks[rank].kill()
    lab.at(29)
    for name in OTHERS:
        lab.signal(name, 15)
    for name in OTHERS:
        lab.roles[name].wait()
    trace = lab.folder / "run.lag"
    if not wait_for(lambda: lab.ask("close", lab.run, "--out", trace).returncode == 0, 15):
        raise SetUp("the run could not be closed")
    words = [lab.laggard, "slowest", trace, "--regions", "work", "--json"]
    listed = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()
    seconds = sum(json.loads(line)["sum_ns"] for line in listed) / 4e9
    return seconds >= 16, f"expected at least 16 of the 24 s before the host was lost; got {seconds:.1f}"


main(test)
