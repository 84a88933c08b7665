#!/usr/bin/python3
"""Rank 0 dies, and the stores are then restored from earlier backups. Ranks 1 and 2 die much later. `info` and `report`
say that rank 1 died first, though the trace knows that rank 0 died in the lost steps before.

Promise: `info` and `report` say who died first (docs/groups.md#ranks-that-finish-or-die).

Trigger: the restore. In the control the stores only restart.

Cause: note_lost_ends (src/tree/root/block_ends.cc) lists the departure without a time, and readers choose the first
death among those that have one.
"""
import shutil

from lib.case import require
from lib.cluster import CONTROL, main, sh


def test(lab):
    def await_more_steps():
        now = lab.settled()
        require(lambda: lab.settled() >= now + 48, 30, "further blocks")

    lab.cluster(aggregators=["a0"], flags=["--block-steps", 16])
    lab.roles_for("h0")
    lab.launch([("h0", "s:50:3000")] * 3)
    await_more_steps()
    for i in range(3):
        sh("cp", "-a", lab.folder / f"data{i}", lab.folder / f"backup{i}")
    lab.ranks[0].kill()
    await_more_steps()
    for i in range(3):
        lab.kill(f"store{i}")
    for i in range(0 if CONTROL else 3):
        shutil.rmtree(lab.folder / f"data{i}")
        sh("cp", "-a", lab.folder / f"backup{i}", lab.folder / f"data{i}")
    lab.stores()
    await_more_steps()
    lab.ranks[1].kill()
    await_more_steps()
    lab.ranks[2].kill()
    lab.await_end()
    said = " ".join(line for line in lab.ask("info", "run").stdout.splitlines() if "died" in line)
    return "rank 1 died first" not in said, f"expected rank 0 to have died first; came {' '.join(said.split())}"


main(test)
