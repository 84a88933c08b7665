#!/usr/bin/python3
"""A step's total is left out together with all the time that no other column has, so a run of 106 s takes 45 s.

Trigger: a training log has only `iter_time` and `data_time`. CONTROL=1 also has the computation and the wait.
"""
import random

from lib.answers import CONTROL, FOLDER, laggard, report, verdict

random.seed(1)
wall = 0
with open(f"{FOLDER}/t.csv", "w") as out:
    print("step,rank,iter_time,data_time" + (",compute_time,wait_time" if CONTROL else ""), file=out)
    for step in range(200):
        data = [random.uniform(0.02, 0.03) + (0.2 if rank == 5 else 0) for rank in range(8)]
        whole = max(data) + random.uniform(0.305, 0.31)
        wall += whole
        for rank, own in enumerate(data):
            compute = random.uniform(0.297, 0.303)
            cells = [whole, own] + ([compute, whole - own - compute] if CONTROL else [])
            print(step, rank, *(f"{of:.4f}" for of in cells), sep=",", file=out)
command = ["replay", f"{FOLDER}/t.csv", "--time-unit", "s", "--out", f"{FOLDER}/t.lag"]
done = laggard(*command, *(["--wait-regions", "wait_time"] if CONTROL else []), check=CONTROL)
if done.returncode and "'iter_time'" in done.stderr and "--total" in done.stderr:
    laggard(*command, "--total", "iter_time")
said = report(f"{FOLDER}/t.lag")["wall_ns"] / 1e9
verdict(abs(said / wall - 1) > 0.01, f"a run of {wall:.0f} s", f"{said:.1f} s")
