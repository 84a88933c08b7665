#!/usr/bin/python3
"""In ticks, `report` advises a far shorter interval of rebalancing than the one that it has priced.

Promise: "Rebalancing every N" has that interval's saving, and says what one rebalance may cost (docs/reading.md).
Trigger: plain use: load that drifts, in a program that marks no steps. It reads "every 357 ms ... pays if one rebalance
takes under 394 ms", where 1.6 s was priced. CONTROL=1 marks steps.
Cause: length_text() multiplies by the length of one tick, and gets the run's last, which the end has cut short.
"""
import json
import re

from lib.programs import give_up, verdict
from lib.sleepers import answer, traces

shares = []
for out in traces('WORK("advect", rank == 3 ? 0.04 + step * 0.0002 : 0.04) BARRIER', ranks=16, steps=250, runs=4):
    report = json.loads(answer("report", out))
    remedies = report["remedies"]
    if said := re.search(r"Rebalancing every ([\d.]+) (ms|s|steps) ", remedies["text"]):
        print(remedies["interval_steps"], "of", report["wall_ns"] / report["steps"], "ns:", remedies["text"])
        step_ns = report["wall_ns"] / report["steps"]
        said_ns = float(said[1]) * {"ms": 1e6, "s": 1e9, "steps": step_ns}[said[2]]
        shares.append(round(said_ns / (remedies["interval_steps"] * step_ns), 2))
if not shares:
    give_up("no report advises rebalancing")
verdict(min(shares) > 0.9, "the interval that was priced", f"these shares of it: {shares}")
