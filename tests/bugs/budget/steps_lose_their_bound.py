#!/usr/bin/python3
"""At the brief's size and budget, single steps are not within 2% of their maximum.

Trigger: 32,768 ranks and 40 regions with 25% noise, at the pace of 1 GB in 43,200 steps. The control has a hundred
times the budget. Needs 0.7 GB in the temporary folder.
"""
import numpy as np
from lib.values import CONTROL, folder, must, noisy_full_size_run, package, verdict

folder()
noisy_full_size_run("t.npy")
must(
    "replay",
    "t.npy",
    "--wait-regions",
    "35-39",
    "--budget",
    "100GB" if CONTROL else "1GB",
    "--expected-steps",
    43200,
    "--out",
    "t.lag",
    timeout=300,
)
true = np.load("t.npy", mmap_mode="r")
ns = package().open("t.lag").values(None, slice(0, 4096), each_step=True)
errors = np.array([np.abs(ns[step] - true[step, :4096]).max(axis=0) / true[step].max() for step in range(len(true))])
verdict(
    errors.max() <= 0.02,
    "every value within 2% of its step's maximum",
    f"work off by up to {errors[:, :35].max():.1%} and waits by {errors[:, 35:].max():.1%}",
)
