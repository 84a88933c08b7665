#!/usr/bin/python3
"""Rows that hosts have sealed on the stores are lost if no aggregator ever comes back for them.

Trigger: the only aggregator is killed in the middle of a run. Its ranks finish, and their agents are stopped. Then
the run is closed from copies of the stores' folders, and on the live stores. CONTROL=1 leaves the aggregator alone.
"""
import json
import subprocess

from lib.cluster import CONTROL, SetUp, main, sh, wait_for

STEPS = 300


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8])
    lab.roles_for("h0", "h1")
    lab.launch([(host, f"s:20:{STEPS}") for host in ("h0", "h0", "h1")])
    if not wait_for(lab.settled, 30):
        raise SetUp("nothing was saved")
    if not CONTROL:
        lab.kill("aggregator0")
    lab.books()
    for host in ("h0", "h1"):
        lab.stop(f"agent-{host}")
    for index in (0, 1, 2):
        sh("cp", "-a", lab.folder / f"data{index}", lab.folder / f"copy{index}")
    folders = [f"--data={lab.folder}/copy{index}" for index in (0, 1, 2)]
    sh(lab.laggard, "close", *folders, "--out", lab.folder / "folders.lag")
    sh(lab.laggard, "close", "--cluster", lab.file, "--out", lab.folder / "live.lag")

    def saved(name):
        lines = subprocess.check_output([lab.laggard, "slowest", lab.folder / name, "--regions", "count", "--json"])
        return sum(sum(json.loads(line)["ns"]) for line in lines.splitlines()) // 3_000_000

    came = saved("folders.lag"), saved("live.lag"), lab.settled()
    return came == (STEPS,) * 3, f"expected {STEPS} steps in both files and on the stores; came {came}"


main(test)
