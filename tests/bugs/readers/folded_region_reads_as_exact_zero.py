#!/usr/bin/python3
"""A region that is folded in one block and named in another reads as zero there, and is called exact.

Trigger: over 1,024 regions across the ranks, whose sizes change, so that each block folds other ones. Folding itself
is documented. But the trace keeps a column for every region that any block names, and where it was folded `export`
gives ns 0 with error_ns 0, and `slowest` an "exact" list of zeros, for a region in which a rank spent milliseconds.
Neither `windows` nor `info` says which blocks folded. The control has 960 regions.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
each = 240 if CONTROL else 300
random = np.random.default_rng(1)
ns = np.zeros((192, 4, 4 * each))
for rank in range(4):
    ns[:, rank, each * rank:each * (rank + 1)] = random.uniform(1e6, 1e7, each)
ns[96:] *= random.uniform(0.2, 5, 4 * each)
ns = ns.round()
record(ns, [f"r{i}" for i in range(4 * each)], "t.lag")
rows = [row for row in lines(must("export", "t.lag", "--format", "jsonl")) if row["region"][0] == "r"]


def true(row):
    return ns[row["first_step"], row["rank"], int(row["region"][1:])]  # noqa: E731


wrong = [
    row for row in rows if None not in (row["ns"], row["error_ns"]) and abs(row["ns"] - true(row)) > row["error_ns"]
]
verdict(
    not wrong,
    "every value within its error_ns",
    f"{len(wrong)} of {len(rows)} outside" + (f", such as {wrong[0]} for a true {true(wrong[0]):.0f}" if wrong else ""),
)
