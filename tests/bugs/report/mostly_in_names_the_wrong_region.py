#!/usr/bin/python3
"""Under "Who was the slowest", the last column names a region that holds little of the rank's excess.

Trigger: 100 regions, so that the slowest rank is in few of their lists. CONTROL=1 has 40.
"""
import json

import numpy as np
from lib.answers import CONTROL, FOLDER, laggard, report, verdict

TRACE = f"{FOLDER}/t.lag"


def objects(*words):
    return [json.loads(line) for line in laggard(*words, "--json").stdout.splitlines()]


laggard("simulate", "--pattern", "tidewater", "--ranks", 2048, "--regions", 40 if CONTROL else 100, "--steps", 128,
        "--seed", 73, "--out", TRACE)
laggard("export", TRACE, "--out", f"{FOLDER}/t.npy")
values, regions = np.load(f"{FOLDER}/t.npy"), objects("info", TRACE)[0]["regions"]
names, is_work = [of["name"] for of in regions], np.array([of["kind"] == "work" for of in regions])
slowest, wrong = np.array([line["ranks"][0] for line in objects("slowest", TRACE, "--total")]), []
for row in report(TRACE)["processes"][:10]:
    led = values[slowest == row["rank"]]
    excess = (led[:, row["rank"]] - led.mean(axis=1)).sum(axis=0) * is_work
    if len(led) and (not row["region"] or excess[names.index(row["region"])] < 0.9 * excess.max()):
        wrong.append(f"rank {row['rank']}: {row['region']} for {names[excess.argmax()]}")
verdict(wrong, "the region with the largest excess, or one within a tenth of that", wrong or "only such")
