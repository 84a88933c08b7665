#!/usr/bin/python3
"""A few long stalls cost a fifth of the run, and "No process or host stands out": the others wait inside their work.

Trigger: a training log with data_time and step_time, and no wait. CONTROL=1 records the wait by itself.
"""
import numpy as np
from lib.answers import CONTROL, replay, report, verdict

rng = np.random.default_rng(1)
data = 3 * rng.lognormal(0, 0.3, (300, 128))
for step, rank in ((40, 8), (100, 112), (120, 16), (200, 60)):
    data[step, rank:rank + 4] = 400_000 * rng.uniform(0.9, 1, 4)
waited = data.max(1, keepdims=True) - data
work = 20_000 * (1 + 0.03 * rng.standard_normal((300, 1))) + 2 * rng.random((300, 128))
columns = [data, work, waited] if CONTROL else [data, work + waited]
answer = report(replay(np.stack(columns, 2), ["data_time", "step_time", "barrier"][:len(columns)]))
lost = 1e6 * (data.max(1) - np.median(data, 1)).sum()
came = [(of["region"], round(of["least_ns"] / lost, 2), round(of["most_ns"] / lost, 2)) for of in answer["findings"]]
verdict(not came or came[0][0] != "data_time" or not 0.8 < came[0][1] <= came[0][2] < 1.2,
        "data_time first, with all of the loss", came)
