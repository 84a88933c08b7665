#!/usr/bin/python3
"""Waiting for a rank that is slow outside any region is called "waiting as they take turns".

Trigger: a program that times only some of its code, and is uneven in the rest.
Control: the same code is timed.
"""
import numpy as np
from lib.answers import CONTROL, even_work, report, run_for_real, verdict

work = even_work(np.random.default_rng(1), 100, 8, [30, 20])
work[:, 3, 0] *= 2
trace, said = run_for_real(work, untimed=-1 if CONTROL else 0)
answer = report(trace)
turns = next(part for part in answer["account"] if part["part"] == "turns")["least_ns"] / answer["wall_ns"]
verdict(turns > 0.1, "next to no time in turns", f"at least {turns:.0%}: {answer['headline']}")
