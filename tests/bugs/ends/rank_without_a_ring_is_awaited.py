#!/usr/bin/python3
"""A host's shared memory is too full for some of its rings. The run waits for those ranks as if they were late, and
`status` says only that they cannot be heard.

Promise: steps that cannot be whole are gaps with their true cause, and name the ranks.
Trigger: the folder of eight ranks' rings has 160 KB, and System V memory is refused. CONTROL=1 gives it 16 MB.
"""
from pathlib import Path

from lib.cluster import CONTROL, main, sh, wait_for

RANKS = 8


def test(lab):
    sh("mount", "-t", "tmpfs", "-o", f"mode=0700,size={'16m' if CONTROL else '160k'}", "tmpfs", lab.rings("h0"))
    Path("/proc/sys/kernel/shmmni").write_text("0")  # Of this script's own namespace.
    lab.cluster(aggregators=["a0"], flags=["--block-steps", 8])
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:600")] * RANKS)
    if not wait_for(lab.settled, 20):
        return False, f"expected steps to be settled while the ranks run; came {lab.ask('status').stdout}"
    untraced = [rank for rank, process in lab.ranks.items() if process.poll() is not None]
    gaps = [window for window in lab.lines("windows", lab.run) if window["state"] == "gap"]
    if CONTROL:
        return not gaps and not untraced, f"expected no gap; came {gaps}"
    named = {rank for gap in gaps for some in gap["missing_ranks"]
             for rank in range(some["first"], some["first"] + some["count"])}
    status = lab.ask("status").stdout
    return ({gap["reason"] for gap in gaps} == {"no_ring"} and sorted(named) == untraced and "shared memory" in status,
            f"expected gaps for the ranks {untraced}, and their cause in the status; came {gaps} and {status}")


main(test)
