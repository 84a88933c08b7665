#!/usr/bin/python3
"""Ranks that do not wait for each other: one takes 60% longer, and the answer is "Load balance is 1.00".

Trigger: independent ranks, as in examples/minimal.c, one of them slower throughout, for long enough that the clock
takes over (5 s of unequal steps). Seven ranks finish after 10 s and rank 3 after 16 s. `run` says "The run took
16.2 s: 99% work. Load balance is 1.00, and imbalance cost 67 ms ... No process or host stands out." `diff` gives
the same trace a load balance of 0.67 and 10.8 s of work. An unmodified MPI program that only meets in MPI_Finalize
shows it too.
Control: the same work with a barrier in each step.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, run_for_real, verdict

work = even_work(np.random.default_rng(1), 200, 8, [30, 20])
work[:, 3, 0] *= 2
trace, said = run_for_real(work, barrier=CONTROL)
answer = report(trace)
named = any(3 in finding["ranks"] for finding in answer["findings"])
verdict(
    not named and answer["load_balance"] > 0.9,
    "rank 3 is named, or load balance is about 0.67",
    f"{answer['headline']} {len(answer['findings'])} findings",
)
