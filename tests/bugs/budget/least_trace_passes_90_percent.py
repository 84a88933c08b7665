#!/usr/bin/python3
"""A run of the planned length takes over 90% of a budget in which even its coarsest form does not fit otherwise.

Trigger: one step of noise, in a budget that is 5% more than its trace takes. CONTROL=1 gives it 20% more.
"""
import os
import subprocess

from lib.case import CONTROL, LAGGARD, new_folder, verdict


def size_in(budget):
    trace = f"{new_folder()}/t.lag"
    words = f"simulate --pattern incompressible --ranks 2048 --steps 1 --budget {budget} --out {trace}"
    subprocess.run([LAGGARD, *words.split()], check=True, capture_output=True)
    return os.path.getsize(trace)


budget = round(size_in(10**9) * (1.2 if CONTROL else 1.05))
size = size_in(budget)
verdict(size <= 0.9 * budget, f"at most 90% of {budget} bytes", size)
