#!/usr/bin/python3
"""A program has stopped marking steps. One agent is restarted, and seals that time. Later its host is lost, and the
tracer is stopped 4 s after that. The trace ends where the old segment does, though a leaf had 20 s more.

Promise: while a run waits for a step, a lost host takes no more than its last seconds (T13, docs/windows.md).
Trigger: the agent's restart by SIGTERM. With CONTROL=1 it is killed, and seals nothing.
Cause: a stopping tracer turns to short ticks, and keeps the standby only until a block is saved. The old segment lets
    one be saved before the lost host has held the run up for long enough.
"""
import json
import shutil
import subprocess

from lib.cluster import CONTROL, SetUp, main, wait_for

OTHERS = ["aggregator0", "aggregator1", "aggregator2", "agent-h0"]


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    lab.launch([(host, "s:100:16 n:100:900") for host in ("h0", "h1")])
    lab.at(10)
    (lab.kill if CONTROL else lab.stop)("agent-h1")
    lab.start("agent-h1")
    lab.at(35)
    lab.kill("agent-h1")
    lab.ranks[1].kill()
    shutil.rmtree(lab.rings("h1"))
    lab.at(38.5)
    for name in OTHERS:
        lab.signal(name, 15)
    for name in OTHERS:
        lab.roles[name].wait()
    trace = lab.folder / "run.lag"
    if not wait_for(lambda: lab.ask("close", lab.run, "--out", trace).returncode == 0, 15):
        raise SetUp("the run could not be closed")
    words = [lab.laggard, "slowest", trace, "--regions", "work", "--json"]
    listed = subprocess.run(words, capture_output=True, text=True, check=True).stdout.splitlines()
    seconds = sum(json.loads(line)["sum_ns"] for line in listed) / 2e9
    return seconds >= 27, f"expected at least 27 of the 35 s before the host was lost; got {seconds:.1f}"


main(test)
