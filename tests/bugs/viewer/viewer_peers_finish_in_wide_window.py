#!/usr/bin/python3
"""Over budget, the viewer's panel still counts finished ranks as peers with no time, so an ordinary rank looks
slow.

Trigger: 1,024 even ranks; one in eight finishes after step 69, inside a window of 64 steps. Peers are 11% low.
CONTROL=1: the default budget.
"""
import json
import re
import subprocess
import urllib.request

import numpy as np
from lib.values import CONTROL, LAGGARD, folder, must, verdict, write_export

folder()
ns = (np.random.default_rng(1).lognormal(0, 0.15, (192, 1024, 4)) * [60e6, 30e6, 10e6, 5e6]).astype(np.int64)
work = ns[:, :, :3].sum(axis=2)
ns[:, :, 3] = work.max(axis=1, keepdims=True) - work + 10**6
write_export("t.csv", ns, ends=np.where(np.arange(1024) % 8 == 7, 70, 192), waits=[3])
must("replay", "t.csv", "--out", "t.lag", *([] if CONTROL else ["--budget", 8000]))
print(must("windows", "t.lag", "--steps", "64-127").stdout[:600])
viewer = subprocess.Popen([LAGGARD, "view", "t.lag"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
try:
    address = next(found[0] for line in viewer.stdout if (found := re.search(r"http://127.0.0.1\S+", line)))
    answer = json.load(urllib.request.urlopen(address + "api/process?steps=64-127&rank=5"))
finally:
    viewer.terminate()
    viewer.wait()
own = next(of for of in answer["regions"] if of["region"] == 0)
true = ns[answer["first_step"]:answer["first_step"] + answer["steps"], :, 0].mean(axis=1).sum()
came = f"{own['peers_ns'] / 1e9:.2f} s, beside rank 5's {own['ns'] / 1e9:.2f} s"
verdict(abs(own["peers_ns"] / true - 1) < 0.05, f"peers with {true / 1e9:.2f} s", came)
