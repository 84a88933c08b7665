#!/usr/bin/python3
"""The viewer's timeline, and its "Imbalance time" list, call a partly folded region's totals exact. They are half.

Trigger: two halves of 16 ranks have 600 regions each, and their sizes change at step 100, so others are folded.
CONTROL=1: 400 regions each.
"""
import json
import re
import subprocess
import urllib.request

import numpy as np
from lib.values import CONTROL, LAGGARD, folder, record, verdict

folder()
random, half = np.random.default_rng(1), 400 if CONTROL else 600
ns = np.zeros((200, 16, 2 * half))
for side in 0, 1:
    ns[:, side::2, side * half:(side + 1) * half] = random.uniform(1e5, 1e6, half)
ns[100:] *= random.uniform(0.1, 3, 2 * half)
record(ns, [f"g{i}" for i in range(2 * half)], "t.lag", "--no-clock")
viewer = subprocess.Popen([LAGGARD, "view", "t.lag"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
try:
    address = next(found[0] for line in viewer.stdout if (found := re.search(r"http://127.0.0.1\S+", line)))
    wrong = []
    for column, region in enumerate(json.load(urllib.request.urlopen(address + "api/run"))["regions"]):
        if not region["name"].startswith("g"):
            continue
        query = f"api/timeline?region={column}&first_step=0&columns=4&column_steps=50"
        answer = json.load(urllib.request.urlopen(address + query))
        share = answer["mean_ns"][column + 1] / ns[:, :, int(region["name"][1:])].mean(axis=1).sum()
        if answer["exact"] and not answer["decoded"] and abs(share - 1) > 0.01:
            wrong.append(f"{region['name']} at {share:.0%}")
finally:
    viewer.terminate()
    viewer.wait()
verdict(not wrong, "totals that are right, or not called exact", f"{len(wrong)} wrong ones, as {wrong[:3]}")
