#!/usr/bin/python3
"""At 32,768 ranks the report misstates who is slow, and for how long, when slow ranks take turns.

Trigger: the brief's 32,768 ranks and 40 regions. One rank has double work in one region in 80% of the steps, and
another in the other 20%, in a rhythm of four cycles to the run. The trace is at full detail, and each step's exact
list names the slow rank.
CONTROL=1: 512 ranks, so that the report decodes every step.
"""
import os

import numpy as np

from lib import long_runs

L = long_runs.laggard()
RANKS = 512 if long_runs.CONTROL else 32768
STEPS, BLOCK_STEPS = int(os.environ.get("STEPS", 320)), os.environ.get("BLOCK_STEPS", 8)
MOSTLY, SELDOM = RANKS * 5 // 8, 77
random = np.random.default_rng(int(os.environ.get("SEED", 1)))
slow = np.where(np.arange(STEPS) * 20 // STEPS % 5 == 2, SELDOM, MOSTLY)
if os.environ.get("RHYTHM") == "random":
    slow = np.repeat(random.choice([MOSTLY, SELDOM], 40, p=[0.7, 0.3]), STEPS // 40)
with long_runs.folder() as work:
    with open(f"{work}/in.npy", "wb") as file:
        np.lib.format.write_array_header_1_0(
            file, {"descr": "|u1", "fortran_order": False, "shape": (STEPS, RANKS, 40)}
        )
        for step in range(STEPS):
            plane = np.ones((RANKS, 40), np.uint8)
            plane[:, 0] = 100 + random.integers(-1, 2, RANKS)
            plane[:, 1] = 60 + random.integers(-1, 2, RANKS)
            plane[slow[step], 0] += 100
            busy = plane[:, 0].astype(int) + plane[:, 1]
            plane[:, 39] = busy.max() - busy + 1
            file.write(plane.tobytes())
    long_runs.must(
        L,
        "replay",
        f"{work}/in.npy",
        "--time-unit",
        "ms",
        "--wait-regions",
        39,
        "--block-steps",
        BLOCK_STEPS,
        "--out",
        f"{work}/t.lag",
        timeout=900,
    )
    found = long_runs.report(f"{work}/t.lag")

for finding in found["findings"]:
    print(f"  {finding['kind']}: {finding['text']}")
print("  exact table:", [(row["rank"], row["slowest_steps"]) for row in found["processes"][:2]])
truth_s = np.count_nonzero(slow == MOSTLY) * 0.098
said_s = (
    sum(finding["most_ns"] or finding["lost_ns"] for finding in found["findings"] if MOSTLY in finding["ranks"]) / 1e9
)
long_runs.verdict(
    not truth_s / 1.5 < said_s < truth_s * 1.5,
    (
        f"rank {MOSTLY} is slow in {np.count_nonzero(slow == MOSTLY)} of {STEPS} steps, so expected a saving near "
        f"{truth_s:.1f} s from the findings that name it; got {said_s:.1f} s"
    ),
)
