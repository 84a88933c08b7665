#!/usr/bin/python3
"""Lasting differences in a region that runs every tenth step are called noise.

All ranks solve for 20 ms in each step, and sort their particles in every tenth, for 0 to 90 ms by rank. Each rank
takes the same time at every sort, to 1%. The one finding says of that region "The slowest is another from one step
to the next, as with noise or work that varies at random", and advises seeing whether "the machine is noisy". That
came in 24 of 40 draws, of 8 or 64 ranks.

Promise: A3, docs/reading.md: "Every claim is measured on the values first".
Trigger: the period. CONTROL=1 spreads the same work over all steps.
Cause: Lasting differences were priced by one weight for each phase, which does harm in the steps that skip the
region. And the test for noise looked at all steps, nine in ten of which had only noise.
"""
import numpy as np

from lib.answers import CONTROL, even_work, report, trace_of, verdict

rng = np.random.default_rng(0)
work = even_work(rng, 250, 64, [20, 9])
work[:, :, 1] *= rng.random(64)
if not CONTROL:
    work[:, :, 1] *= 10 * (np.arange(250) % 10 == 5)[:, None]
texts = [found["text"] for found in report(trace_of(work))["findings"]]
verdict("at random" in texts[0], "differences that last", texts)
