#!/usr/bin/python3
"""Ranks with arguments of their own get no trace if they at once start a recording helper in the background.

Trigger: neither program uses MPI, and the helpers begin within 0.5 s of the ranks. CONTROL=1 waits for each helper.
"""
from lib.launcher import CONTROL, main, steps_beside_helpers


def scenario(site):
    saved = steps_beside_helpers(site, "helper", in_background=not CONTROL)
    return saved == 30, f"expected the ranks' 30 steps; came {saved}"


main(scenario)
