#!/usr/bin/python3
"""With NO fault, a program whose steps take over 6 s spends its budget on blocks of one step, and the rest is a
gap.

Trigger: eight steps of 7.5 s with a true --expected-steps, and a budget that has no room for a record for each. It
is over three times what the whole run takes at full detail in one block.
CONTROL=1 has the same steps, of 3 s each.
"""
from lib.cluster import CONTROL, gap_text, main

STEPS, BUDGET = 8, 4300


def test(lab):
    lab.cluster(flags=["--budget", BUDGET, "--expected-steps", STEPS])
    lab.roles_for("h0")
    lab.launch([("h0", f"s:{3000 if CONTROL else 7500}:{STEPS}")] * 8, {"MORE_REGIONS": "40"})
    lab.books()
    lab.await_end()
    gaps = lab.gaps()
    return not gaps, f"expected all {STEPS} steps; got {gap_text(gaps)}, in {lab.lines('runs')[-1]['bytes']} bytes"


main(test)
