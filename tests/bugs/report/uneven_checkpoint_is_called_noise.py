#!/usr/bin/python3
"""Two checkpoints whose size grows with the rank, 54% of the run, are told as noise, and no step is named.

Promise: the report names steps in which all processes took longer, and every claim is measured (A3, reading.md).
Trigger: plain use. 16 ranks, 400 steps of 50 ms. In two of them all write, from 3 s on rank 0 to 12 s on rank 15. The
only finding is "Uneven work ... The slowest is another from one step to the next, as with noise", though rank 15 was
the slowest both times. Before a08bb065 both steps were named. CONTROL=1 lets them write for 3 to 4 s.
Cause: take_long_steps() (slowdowns.cc) now skips a step in which some took far longer than the rest, since "what all
took is found later". If the times are graded no rank stands out, and take_slowdowns() does not find it either.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, show, trace_of, verdict

rng = np.random.default_rng(4)
work = even_work(rng, 400, 16, [30, 20, 0])
for step in (32, 181):
    work[step, :, 2] = np.linspace(3000, 4000 if CONTROL else 12000, 16) * (1 + 0.01 * rng.standard_normal(16))
trace = trace_of(work)
show("report", trace)
kinds = [of["kind"] for of in report(trace)["findings"]]
verdict("slowdown" not in kinds, "a slowdown at steps 32 and 181", kinds)
