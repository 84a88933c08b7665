#!/usr/bin/python3
"""If ranks end inside a widened window and its later steps are longer, the viewer and Python give a wrong mean.

Eight ranks have equal work in every step. Six finish after 100 steps, and the other two take over their work.

Trigger: the steps after the ends are longer. CONTROL=1 keeps them as long as before.
"""
import numpy as np

from lib.answers import CONTROL, even_work, laggard, trace_with_ends, verdict
from lib.values import package

work = even_work(np.random.default_rng(1), 1000, 8, [20, 5, 1], 0.01)
work[:100] *= 1 if CONTROL else 0.25
whole = trace_with_ends(work, [1000] * 2 + [100] * 6)
tight = whole.replace(".lag", "-tight.lag")
laggard("replay", whole.replace(".lag", ".csv"), "--budget", 6500, "--out", tight)
window = package().open(tight).summary(99, total=True).iloc[0]
verdict(window["steps"] == 1 or window["load_balance"] < 0.95, "a widened window with a balance near 1",
        f"{window['load_balance']:.2f} over {window['steps']} steps")
