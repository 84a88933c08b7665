#!/usr/bin/python3
"""Joined exports of steps 0-99 and 100- replay with the window between them counted twice.

A selection takes whole windows, so both files hold the widened window around step 100. `replay` of the two files
joined end to end adds its rows up "as calls", and those steps take twice their time.

Promise: P6, docs/spec/csv.md: it accepts "files joined end to end", and an export "reads back". An export has one
row for each window, rank and region, and no calls.
Trigger: a widened window holds steps 99 and 100. CONTROL=1 has the default budget.
Cause: `add_up_calls` treats an exported file like any other.
"""
import numpy as np

from lib.answers import CONTROL, FOLDER, even_work, laggard, report, trace_of, verdict

trace = trace_of(even_work(np.random.default_rng(1), 256, 32, [20, 5], 0.05), *([] if CONTROL else ["--budget", "6kB"]))
with open(f"{FOLDER}/t.csv", "w") as out:
    out.writelines(laggard("export", trace, "--steps", steps).stdout for steps in ("0-99", "100-"))
done = laggard("replay", f"{FOLDER}/t.csv", "--out", f"{FOLDER}/t.lag", check=CONTROL)
if done.returncode:
    verdict("line" not in done.stderr, "a refusal that names a line", done.stderr)
times = report(f"{FOLDER}/t.lag")["mean_ns"] / report(trace)["mean_ns"]
verdict(abs(times - 1) > 0.01, "the same work, or a refusal", f"{times:.2f} times the work")
