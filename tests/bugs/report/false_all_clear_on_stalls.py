#!/usr/bin/python3
"""Where the budget ended the search for stalls, `stragglers` and the viewer say that there were none.

Trigger: a budget that reaches the fifth rung, where "stalls are no longer found" (docs/budget.md). The control has
room for full detail.
"""

import json
import re

from lib.views import CONTROL, LAGGARD, browser, laggard, main, run, simulate, viewer

CAVEAT = r"budget|not (be )?(search|look|found|seen)|no longer|limited|missing|window|cannot|could not"


def check():
    faults = []
    for budget in ("100MB",) if CONTROL else ("15kB", "30kB"):
        trace = simulate(
            f"{budget}.lag", f"--pattern straggler --ranks 1024 --steps 1280 --budget {budget} --planted {budget}.json"
        )
        planted = {(of["first_step"], of["ranks"][0]) for of in map(json.loads, open(f"{budget}.json"))}
        listed = {
            (step, rank)
            for of in map(json.loads, laggard("stragglers", trace, "--json").splitlines())
            for step in range(of["first_step"], of["first_step"] + of["steps"])
            for rank in of["ranks"]
        }
        missed = len(planted - listed)
        done = run(LAGGARD, "stragglers", trace)
        if 2 * missed > len(planted) and not re.search(CAVEAT, done.stdout + done.stderr):
            faults.append(f"at {budget}, {missed} of {len(planted)} missed and only {done.stdout.splitlines()[-1]!r}")
        with viewer(trace) as url, browser() as page:
            said = re.search(r"No process took[^\n]*", page.open(url).text("body"))
        if missed and said and not re.search(CAVEAT, said[0]):
            faults.append(f"the page says {said[0]!r}")
    return not faults, "the planted stalls, or word that the search was limited", "; ".join(faults) or "that"


main(check)
