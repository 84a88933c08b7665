#!/usr/bin/python3
"""If heavy ranks stay while others end inside a widened window, the report's lower bound of the imbalance is false.

Eight ranks have equal work in every step. Six finish after 100 steps, and the other two take over their work. With
that inside a widened window, `report` says that "the true imbalance is at least" many times what the same timings
have at full detail, and its wall time is too short. `diff` of the two traces has the right total.

Promise: docs/reading.md: "Where the budget cost steps their lists, the imbalance is a range", and the report's own
"at least" and "at most".
Trigger: the steps after the ends are longer. CONTROL=1 keeps them as long as before.
Cause: `ranks_in_mean` divides a window's sum by the ranks of its average step, which holds only if its steps are
alike. `diff` was mended for that, and the report was not.
"""
import numpy as np

from lib.answers import CONTROL, even_work, laggard, report, trace_with_ends, verdict

work = even_work(np.random.default_rng(1), 1000, 8, [20, 5, 1], 0.01)
work[:100] *= 1 if CONTROL else 0.25
whole = trace_with_ends(work, [1000] * 2 + [100] * 6)
tight = whole.replace(".lag", "-tight.lag")
laggard("replay", whole.replace(".lag", ".csv"), "--budget", 6500, "--out", tight)
true, told = report(whole), report(tight)
print(true["headline"], told["headline"], sep="\n")
verdict(told["imbalance_ns"] > 1.5 * true["imbalance_ns"], f"a lower bound of {true['imbalance_ns'] / 1e9:.2f} s",
        f"at least {told['imbalance_ns'] / 1e9:.2f} s")
