#!/usr/bin/python3
"""On the budget's second rung, `--each-step` does not give stored stalls exactly.

Trigger: any trace whose waits are summed (the usual rung for measured timings in 1 GB), with a stall on a rank that
is not among the step's ten slowest. `stragglers` gives its exact time, and `export --each-step` and Python another,
here up to 15% off. A tighter budget, which is the control, gives them exactly.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, replay, verdict

folder()
random = np.random.default_rng(1)
ns = random.uniform(0, 2e8, (128, 1024, 6))
load = random.uniform(0.2, 1, (1024, 1))
ns[:, :, :3] = load * [2e8, 3e7, 5e6] * random.lognormal(0, 0.03, (128, 1024, 3))
for i, rank in enumerate(np.flatnonzero(load < 0.3)[:38]):
    ns[5 + 3 * i, rank, i % 3] *= 3
replay(ns.round(), "t.lag", "--wait-regions", "3-5", "--budget", 25_000 if CONTROL else 100_000)
assert all(window["steps"] > 1 or window["work_steps"] for window in lines(must("windows", "t.lag", "--json")))
widened = [
    range(w["first_step"], w["first_step"] + w["steps"])
    for w in lines(must("windows", "t.lag", "--json"))
    if w["steps"] > 1
]
stalls = [
    stall
    for stall in lines(must("stragglers", "t.lag", "--json"))
    if stall["exact"] and stall["steps"] == 1 and any(stall["first_step"] in steps for steps in widened)
]
assert len(stalls) >= 20
must("export", "t.lag", "--each-step", "--out", "steps.npy")
steps = np.load("steps.npy")
errors = [abs(steps[s["first_step"], s["worst_rank"], int(s["region"][7:])] / s["ns"] - 1) for s in stalls]
verdict(
    not any(errors),
    f"all {len(stalls)} stored stalls exact with --each-step",
    f"{np.count_nonzero(errors)} not exact, by up to {max(errors):.0%}",
)
