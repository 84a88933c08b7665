#!/usr/bin/python3
"""Ranks that finished early count as idle once an exported array is replayed, and the others are called overloaded.

Trigger: half of the ranks finish after 100 of 300 steps. CONTROL=1 lets all run to the end.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, laggard, report, trace_with_ends, verdict

trace = trace_with_ends(even_work(np.random.default_rng(1), 300, 8, [20, 5]), [300] * 4 + [300 if CONTROL else 100] * 4)
laggard("export", trace, "--out", f"{FOLDER}/t.npy")
laggard("replay", f"{FOLDER}/t.npy", "--wait-regions", "2", "--out", f"{FOLDER}/again.lag")
true, told = (report(of)["load_balance"] for of in (trace, f"{FOLDER}/again.lag"))
verdict(abs(true - told) > 0.01, f"a balance of {true:.2f}", f"{told:.2f}")
