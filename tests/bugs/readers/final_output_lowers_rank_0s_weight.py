#!/usr/bin/python3
"""A brief final output lowers the exported weight of the rank that writes it.

Four ranks work alike for six steps of 300 ms, and rank 0 then writes for 5 ms. It has done the most, but gets the
weight 890 against 1,037. With `--steps 4-`, as one selects the latest load, it gets 730 against 1,090, also with
`--regions solve`.

Promise: docs/exports.md: "Each line is one rank's work in the selected steps and regions".
Trigger: any rank begins a region after the last step, so that its finish makes one more step. CONTROL=1 has no
output.
Cause: `make_up_for_absence` in rank_sums.cc takes the others for ranks that ended early, and credits them with a
whole step for the one that the finish made.
"""
from lib.programs import CONTROL, LAGGARD, call, verdict
from lib.sleepers import traces

output = "" if CONTROL else 'if (step == STEPS - 1 && rank == 0) WORK("output", 0.005)'
[trace] = traces('WORK("solve", 0.3) BARRIER laggard_step(); ' + output, ranks=4, steps=6, marks=False)
weights = [int(of) for of in call([LAGGARD, "export", trace, "--format", "weights", "--steps", "4-"]).stdout.split()]
verdict(weights[0] > 900, "weights of about 1,000 each", weights)
