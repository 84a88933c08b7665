#!/usr/bin/python3
"""One flipped bit still makes `report` wrong about later, sound blocks, if the finished ranks are scattered.

Promise: damage loses only its block (N5), and `report` answers for the rest (A1).
Trigger: every third of 256 ranks finishes at step 100, in a budget of 400 kB that gives nothing up, and the manifest of
    that step's block is damaged. The control damages the block after that one.
Cause: note_departed() leaves the list out of the ledger if it is too long for the budget, and nothing marks that. So
    recall_departures() finds nobody, and does not note the steps as forgotten, as it does for earlier releases.
"""
import json

import numpy as np
from lib.values import CONTROL, flip_bit, folder, laggard, must, records, verdict, write_export

folder()
ns = np.random.default_rng(1).normal(1e8, 1e5, (400, 256, 1)).astype(int)
write_export("t.csv", ns, [400 if rank % 3 else 100 for rank in range(256)])
must("replay", "t.csv", "--out", "t.lag", "--budget", "400kB")
before = json.loads(must("report", "t.lag", "--steps", "300-399", "--json").stdout)
assert not json.loads(must("info", "t.lag", "--json").stdout)["widened_steps"]
at, manifest, _ = records("t.lag")[3 if CONTROL else 2]
flip_bit("t.lag", at + 56 + manifest // 2)
done = laggard("report", "t.lag", "--steps", "300-399", "--json")
after = json.loads(done.stdout)
verdict(
    abs(after["load_balance"] - before["load_balance"]) < 0.01 or "are unknown" in done.stderr,
    f"the load balance of the sound steps 300-399 to stay {before['load_balance']:.2f}, or a word of unknown ranks",
    f"{after['load_balance']:.2f}, with {[finding['text'][:90] for finding in after['findings']]}",
)
