#!/usr/bin/python3
"""A timer that encloses others, and has time of its own, counts their time twice.

Trigger: `dynamics` is `advect`, `mix` and 2 ms more. CONTROL=1 gives it no time of its own.
"""
import random

from lib.answers import CONTROL, FOLDER, laggard, report, verdict

random.seed(1)
with open(f"{FOLDER}/t.csv", "w") as out:
    out.write("step,rank,dynamics_ms,advect_ms,mix_ms\n")
    for row in range(400):
        advect, mix = random.uniform(9, 11), random.uniform(9, 11)
        out.write(f"{row // 4},{row % 4},{advect + mix + (0 if CONTROL else 2):.3f},{advect:.3f},{mix:.3f}\n")
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
if done.returncode:
    verdict("dynamics" not in done.stderr, "a refusal that names the column", done.stderr)
seconds = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(seconds > 3, "a run of 2.3 s, or a refusal", f"{seconds:.1f} s")
