#!/usr/bin/python3
"""A host's shared memory is too full for its rings, so the whole run saves nothing.

Promise: an end keeps everything. The rings must outlast their processes and their agent, and leave no memory behind.
Trigger: one host's folder of rings has 160 KB for eight ranks, and another's is full. The ranks end before the first
agent starts, and that is killed before any aggregator has run. CONTROL=1 gives each folder 16 MB.
"""
from pathlib import Path

from lib.case import require
from lib.cluster import CONTROL, main, sh, wait_for


def segments():
    """How many processes have each piece of System V memory mapped."""
    return [int(line.split()[6]) for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]]


def test(lab):
    for host in "h0", "h1":
        sh("mount", "-t", "tmpfs", "-o", f"mode=0700,size={'16m' if CONTROL else '160k'}", "tmpfs", lab.rings(host))
    (lab.rings("h1") / "other").write_bytes(bytes(160 << 10))
    lab.cluster(aggregators=["a0"])
    lab.launch([("h0", "s:10:40")] * 8 + [("h1", "s:10:40")] * 2)
    untraced = [rank for rank, process in lab.ranks.items() if not process.communicate()[0]]
    if untraced:
        return False, f"expected every rank to record; came none from {untraced}"
    lab.agent("h0")
    require(lambda: sum(count > 0 for count in segments()) == (0 if CONTROL else 8), 60, "the first agent's look")
    lab.kill("agent-h0")
    lab.roles_for("h0", "h1")
    statuses = [lab.roles[f"agent-{host}"].wait() for host in ("h0", "h1")]
    windows = lab.lines("windows", lab.run)
    saved = sum(window["steps"] for window in windows if window["state"] == "saved")
    return (saved == len(windows) == 40 and statuses == [0, 0] and wait_for(lambda: not segments(), 60),
            f"expected 40 saved steps, and no memory left; came {saved} of {len(windows)}, {statuses}, {segments()}")


main(test)
