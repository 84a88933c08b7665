#!/usr/bin/python3
"""Beside a few empty ranks, a finding says that ranks took 21% longer for 1.05 times the cells at the same cost.

Four ranks of 64 have no cells, and the rest have 950 to 1,050. The finding names 35 ranks that "took 21% longer
than the others throughout. They had 1.05 times the cells, at the same 21.0 us each." Those figures cannot all be
true, and the empty ranks go unnamed.

Promise: A3, docs/reading.md: "Every claim is measured on the values first".
Trigger: the empty ranks. With CONTROL=1 the cells are spread evenly from 700 to 1,300.
Cause: The claim compares with the mean of the others, and `measure` in reasons.cc with their middle.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, noisy, report, trace_of, verdict

rng = np.random.default_rng(1)
cells = rng.integers(700, 1300, 64) if CONTROL else rng.integers(950, 1050, 64) * (np.arange(64) >= 4)
np.save(f"{FOLDER}/cells.npy", np.tile(cells, (256, 1)))
work = noisy(rng, (256, 64, 1), 1 + 0.02 * cells[:, None], 0.02)
false = [of["text"] for of in report(trace_of(work, "--counts", f"cells={FOLDER}/cells.npy"))["findings"]
         if "at the same" in of["text"] and of["claim"]
         and abs(of["claim"]["ns"] / of["claim"]["peers_ns"] / of["per_unit"]["times"] - 1) > 0.07]
verdict(bool(false), "times and cells in the same ratio", false)
