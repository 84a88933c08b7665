#!/usr/bin/python3
"""A group that finishes inside a widened window is given more time than any of its ranks had, within a stated bound
or as exact. So a rank of it looks faster than its equal peers.

Promise: W2 (figures marked exact are exact, and others certainly within their bound).
Trigger: no fault. In a small budget, all 8 ranks of one component finish after 73 steps of a window of 128.
With CONTROL=1 they finish at that window's end.
Cause: view/profile.cc's averaged() divides a window's sum by the ranks that ran in its *average* step. If all of them
leave, that is 8 x 73/128, so their time is stretched over the steps in which none ran.
"""
import numpy as np
from lib.views import CONTROL, get, laggard, main, viewer

STEPS = 640


def replay(trace, end):
    """Ranks 0-7 are the atmosphere. Ranks 8-15 are the ocean, and work about 10 ms in each of `end` steps."""
    ns = np.random.default_rng(1).uniform(8e6, 12e6, (STEPS, 16)).astype(int)
    ns[end:, 8:] = 0
    with open(f"{trace}.csv", "w") as out:
        out.write("first_step,steps,rank,host,region,kind,ns,error_ns,gap,finished\n")
        for (step, rank), time in np.ndenumerate(ns):
            out.write(f"{step},1,{rank},,{'sea' if rank >= 8 else 'air'},work,{time},0,,{'' if time else 1}\n")
    laggard("replay", f"{trace}.csv", "--budget", 6000, "--out", trace)
    return ns


def check():
    ns = replay("t.lag", 128 if CONTROL else 73)
    with viewer("t.lag") as url:
        group, rank = (get(f"{url}api/process?rank=8&who={who}")["regions"][1] for who in ("group", "rank"))
    sums = ns[:, 8:].sum(0)
    right = abs(group["ns"] - sums.mean()) <= group["error_ns"] + 1 and rank["peers_ns"] <= sums.max() * 1.02
    return right, f"{sums.mean() / 1e6:.0f} ms for the ocean's mean rank, whose slowest has {sums.max() / 1e6:.0f}", (
        f"{group['ns'] / 1e6:.0f} +- {group['error_ns'] / 1e6:.0f} ms, and for rank 8 {rank['ns'] / 1e6:.0f} ms "
        f"against its peers' {rank['peers_ns'] / 1e6:.0f}")


main(check)
