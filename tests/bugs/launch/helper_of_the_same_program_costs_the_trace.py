#!/usr/bin/python3
"""Ranks with arguments of their own get no trace if they at once start their own program again in the background.

Trigger: it uses no MPI, and the helpers begin within 0.5 s of the ranks. CONTROL=1 waits for each helper.
"""
from lib.launcher import CONTROL, main, steps_beside_helpers


def scenario(site):
    saved = steps_beside_helpers(site, "model", in_background=not CONTROL)
    return saved == 30, f"expected the ranks' 30 steps; came {saved}"


main(scenario)
