#!/usr/bin/python3
"""In a job of two hosts that is traced in ticks, the loss of the second takes all ticks of the open block.

Promise: T13, a lost host takes 1.3 s.
Trigger: n1, which has two stores, is lost after 15 s, and the job is cancelled. CONTROL=1 has a third host.
Cause: only an aggregator had that host's rows, and with one store it could save nothing.
"""
from lib.batch_jobs import lose_second_host, slowest
from lib.launcher import CONTROL, main


def scenario(site):
    lose_second_host(site, 3 if CONTROL else 2, "LAGGARD_WINDOWS=clock")
    ticks = slowest(site, "t.lag")
    # Rank r records r + 1 ms in each step, and a microsecond more than in the one before.
    totals = [sum(tick.get(rank, 0) for tick in ticks.values()) for rank in range(4)]
    sums = [[1000 * sum(range(1000 * rank, 1000 * rank + steps)) for steps in range(40, 60)] for rank in range(1, 5)]
    return (all(total in right for total, right in zip(totals, sums)),
            f"expected the exact time of at least 40 steps on each rank; came {totals} ns in {len(ticks)} ticks")


main(scenario, hosts=3)
