#!/usr/bin/python3
"""In an unmodified program that computes for 7.5 s between MPI calls, over 3 s go to `main`, which does no work.

Trigger: two ranks alternate between advect (30 ms) and solve (20 ms) 150 times, with no MPI call between.
Control: an MPI_Allreduce after each step.
"""
from lib.answers import CONTROL, run_unmodified, seconds_by_rank_and_region, verdict

shares = []
for _ in range(2):
    trace = run_unmodified(
        "for (int s = 0; s < 150; ++s) { advect(30); solve(20); %s }" % ("meet();" if CONTROL else "")
    )
    seconds = seconds_by_rank_and_region(trace)
    shares.append(sum(s for (_, region), s in seconds.items() if region == "main") / sum(seconds.values()))
verdict(max(shares) > 0.15, "next to no time in main", ", ".join(f"{share:.0%}" for share in shares))
