#!/usr/bin/python3
"""`run` blames `solve`, "against none for the others", though both ranks spend the same 20 ms a step there.

Trigger: an unmodified program. Rank 0 works alone for 3 s, then both take 150 steps, and from step 101 rank 1's
advect takes twice as long. In some runs rank 0's `solve` is booked to `advect` from about 10.4 s to the end. The
report then blames `solve`, or says that rank 1's overload ended at 10.4 s. It is intermittent, so this tries five
times.
Control: no rank is slower.
"""
from lib.answers import CONTROL, report, run_unmodified, seconds_by_rank_and_region, verdict

for attempt in range(2 if CONTROL else 5):
    trace = run_unmodified(
        "if (rank == 0) output(3000); MPI_Barrier(MPI_COMM_WORLD);"
        "for (int s = 0; s < 150; ++s) { advect(rank == 1 && s > 100 ? %d : 30); solve(20);"
        " double x = 1, y; MPI_Allreduce(&x, &y, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD); }" % (30 if CONTROL else 60)
    )
    seconds = seconds_by_rank_and_region(trace, "--steps", "9500ms-" if CONTROL else "11s-")
    share = seconds.get((0, "solve"), 0) / (seconds.get((0, "solve"), 0) + seconds[0, "advect"])
    if share < 0.1:
        break
verdict(
    share < 0.1,
    "rank 0 spends 40% of its work in solve at the end",
    f"{share:.0%} in try {attempt + 1}. {[f['text'] for f in report(trace)['findings']][-1:]}",
)
