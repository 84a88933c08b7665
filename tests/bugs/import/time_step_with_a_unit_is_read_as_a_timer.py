#!/usr/bin/python3
"""A column with the model's time step is read as a timer if its name has a unit.

Promise: P9, docs/csv-input.md: "If a column could be something other than a timer, ... `replay` refuses the file
and names that column."
Trigger: the column is called dt_s. CONTROL=1 calls it dt.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, laggard, verdict

rng = np.random.default_rng(1)
with open(f"{FOLDER}/t.csv", "w") as out:
    out.write(f"step,rank,{'dt' if CONTROL else 'dt_s'},solve_s,halo_s\n")
    for step, dt in enumerate(rng.uniform(0.4, 0.6, 30)):
        out.writelines(f"{step},{rank},{dt:.6f},{rng.normal(0.01, 0.0005):.6f},{rng.normal(0.003, 0.0002):.6f}\n"
                       for rank in range(4))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=False)
verdict(done.returncode == 0 or "'dt" not in done.stderr, "a refusal that names the column", done.stderr)
