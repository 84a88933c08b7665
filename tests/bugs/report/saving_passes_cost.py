#!/usr/bin/python3
"""A saving by dealing work out can pass the stated cost of the imbalance.

Control: no time in communication.
"""
import re

import numpy as np
from lib.answers import CONTROL, even_work, replay, report, verdict, with_barrier

work = even_work(np.random.default_rng(1), 400, 128, [40, 10])
middle = np.minimum(np.arange(400), 120)[:, None] * 0.75 + 15
work[:, :, 0] *= 1 + 2 * np.exp(-(((np.arange(128) - middle) / 5) ** 2))
trace = replay(with_barrier(work, 0 if CONTROL else 20), ["r0", "r1", "barrier"])
answer = report(trace)
cost = next(part for part in answer["account"] if part["part"] == "imbalance")["most_ns"] / 1e9
tops = [float(s) for s in re.findall(r"([\d.]+) s \(\d", answer["remedies"]["text"])]
tops += [f["most_ns"] / 1e9 for f in answer["findings"] if f["kind"] in ("uneven_load", "front")]
verdict(max(tops) > 1.02 * cost, f"no saving over the imbalance's {cost:.1f} s", f"up to {max(tops):.1f} s")
