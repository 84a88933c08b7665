#!/usr/bin/python3
"""The stores are restored under a job that has given a host back since the backup, and all its roles restart. The run
waits for that host, and its later steps become a gap.

Promise: a job that is still running goes on after an `out_of_reach` gap (docs/stores.md#when-something-fails).

Trigger: the remaining agent restarts with the aggregator. In the control it stays.

Cause: only the lost records and the roles' memory said that the host's rank had ended.
"""
import shutil
import signal

from lib.case import require
from lib.cluster import CONTROL, gap_text, main, sh

STEPS = 700


def test(lab):
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16, "--deadline-seconds", 10])
    lab.roles_for("h0", "h1")
    lab.launch([("h0", f"s:50:{STEPS}"), ("h1", "s:50:240")], {"LAGGARD_WINDOWS": "steps"})
    require(lambda: lab.settled() >= 32, 20, "the first blocks")
    for i in range(3):
        lab.kill(f"store{i}")
    for i in range(3):
        sh("cp", "-a", lab.folder / f"data{i}", lab.folder / f"backup{i}")
        lab.start(f"store{i}")
    require(lambda: lab.settled() >= 300, 40, "steps after rank 1's end")
    lab.signal("agent-h1", signal.SIGTERM)
    lab.roles["agent-h1"].wait(20)
    roles = [f"store{i}" for i in range(3)] + ["aggregator0"] + ([] if CONTROL else ["agent-h0"])
    for name in roles:
        lab.kill(name)
    for i in range(3):
        shutil.rmtree(lab.folder / f"data{i}")
        sh("cp", "-a", lab.folder / f"backup{i}", lab.folder / f"data{i}")
    for name in roles:
        lab.start(name)
    lab.ranks[0].wait(60)
    lab.await_end()
    gaps = lab.gaps()
    return all(gap["reason"] == "out_of_reach" for gap in gaps), f"expected one gap; came {gap_text(gaps)}"


main(test)
