#!/usr/bin/python3
"""A run has ended with a `missing` gap because a host was away. Its agent is started again while its rank still hangs,
as ranks do whose peer has died. It exits with 0 and hands nothing over, nor does another once that rank is killed.

Promise: that agent hands its rows over, and `close --out` then writes the whole trace (docs/cluster.md).

Trigger: the rank still runs when the agent returns. The control kills it first. The deadline only shortens the wait.

Cause: `Sealing::keep_given_up_rows` leaves out running ranks, whose rows the agent then frees as settled.
"""
import json
import subprocess

from lib.cluster import CONTROL, main

STEPS = 100


def saved_by_close(lab, name):
    lab.ask("close", lab.run, "--out", lab.folder / name)
    lines = subprocess.run([lab.laggard, "windows", lab.folder / name, "--json"], capture_output=True).stdout
    return sum(window["steps"] for window in map(json.loads, lines.splitlines()) if window["state"] == "saved")


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([(host, f"s:50:{STEPS} h:300000:1") for host in ("h0", "h1")])
    lab.at(3.5)
    lab.kill("agent-h1")
    lab.at(6)
    lab.ranks[0].kill()
    lab.await_end()
    if CONTROL:
        lab.ranks[1].kill()
    first = lab.start("agent-h1").wait(30)
    saved = [saved_by_close(lab, "first.lag")]
    lab.ranks[1].kill()
    second = lab.start("agent-h1").wait(30)
    saved.append(saved_by_close(lab, "second.lag"))
    return min(saved) >= STEPS, f"expected {STEPS} steps; came {saved}, and the agents exited with {first} and {second}"


main(test)
