#!/usr/bin/python3
"""Where the budget makes a whole block one window, a process that lags threefold for 200 ms leaves no trace.

Trigger: a budget that reaches the fifth rung. CONTROL=1 has room for full detail.
"""
import json

from lib.answers import CONTROL, FOLDER, laggard, verdict


def listed(name, budget):
    trace = f"{FOLDER}/{name}.lag"
    laggard("simulate", "--pattern", "straggler", "--ranks", 256, "--steps", 1280, "--budget", budget, "--out", trace,
            "--planted", f"{FOLDER}/{name}.json", "--verify")
    return starts(laggard("stragglers", trace, "--json").stdout)


def starts(text):
    return {(of["first_step"], rank) for of in map(json.loads, text.splitlines()) for rank in of["ranks"]}


true, told = listed("full", "1GB"), listed("tight", "1GB" if CONTROL else "20kB")
planted = starts(open(f"{FOLDER}/full.json").read())
verdict(not planted or not planted <= told <= true,
        f"the {len(planted)} planted stalls, and none that full detail lacks",
        f"{len(planted & told)} of them, and {sorted(told - true)}")
