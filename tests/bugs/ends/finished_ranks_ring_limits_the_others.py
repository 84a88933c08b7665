#!/usr/bin/python3
"""A rank with many regions that finished long ago makes a short outage a gap, though all running rings have room.

Promises: T3, T6 (a true cause). Trigger: rank 0 has 250 regions, so its ring holds 860 steps, and it finishes early.
The others' rings hold 10,000. One host's agent is then away for 1,400 steps. Cause: `ring_rows` is the smallest of
all rings, finished ones too (Agent::gather_rows, TileBuffer::progress), and BlockClock::overdue_end gives rows up at
seven eighths of that. CONTROL=1 gives rank 0 as few regions as the others.
"""
import os
import subprocess
import time

from lib.cluster import APP, CONTROL, main


def test(lab):
    lab.cluster()
    lab.roles_for("h0", "h1")
    program = lab.compile("app", APP, "-llaggard")
    start = time.monotonic_ns() + 10**9
    lab.t0 = start / 1e9
    for rank, host in enumerate(["h0", "h0", "h1"]):
        env = {**os.environ, "LAGGARD_RINGS": str(lab.rings(host))}
        if rank == 0 and not CONTROL:
            env["MORE_REGIONS"] = "250"
        words = [program, str(rank), "3", str(start), "s:10:200" if rank == 0 else "s:10:2700"]
        lab.ranks[rank] = subprocess.Popen(words, stdout=subprocess.PIPE, env=env)
    lab.at(10)
    lab.kill("agent-h1")
    lab.at(24)
    lab.start("agent-h1")
    return lab.outcome("no gap after an outage of 14% of the running ranks' rings")


main(test)
