#!/usr/bin/python3
"""`report --group` of a group that finished early calls its whole life a "Slowdown", whose fix "would save 65%".

Trigger: two components with steady work; the second finishes after step 59 of 300. The report says "all processes
took longer in y in steps 0-59: 21.0 ms a step on average, against none at other times".
CONTROL=1: `--steps 0-59`.
"""
import numpy as np
from lib.values import CONTROL, folder, lines, must, record, verdict

folder()
ns = np.random.default_rng(1).normal(1, 0.01, (300, 16, 3)) * [20e6, 20e6, 0]
ns[:, :8, 1] = ns[:, 8:, 0] = ns[60:, 8:] = 0
work = ns.sum(axis=2)
ns[:, :, 2] = work.max(axis=1, keepdims=True) - work + 1e6
record(ns, ["x", "y", "barrier"], "t.lag", "--no-clock", waits=[2], ends=[300] * 8 + [60] * 8)
report = lines(must("report", "t.lag", "--group", "y", "--json", *(["--steps", "0-59"] if CONTROL else [])))[0]
came = [finding["text"] for finding in report["findings"]]
verdict(not came, "no finding in a steady, even group", came)
