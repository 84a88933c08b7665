#!/usr/bin/python3
"""No load ever moved, but `report` advises rebalancing every 50 steps, and prices that above fixed weights.

The trace is of six ranks. Rank 2 takes twice as long in every step until it is killed, and rank 5 finishes early.
Promise: every claim is measured, and ranks that have ended are in no figure.
Trigger: the steps after the death. With CONTROL=1 they are left out.
Cause: weights were learnt from stand-in values for the time after the heavy rank's death, so they were too small, and
work was dealt to ranks that had left.
"""
from lib.answers import CONTROL, flowing, laggard, report, verdict
from lib.sheet import kept

text = flowing(laggard("report", kept("heavy_rank_dies"), *["--steps", "0-201"] * CONTROL).stdout)
at = text.find("Rebalancing every")
answer = report(kept("heavy_rank_dies"), *["--steps", "0-201"] * CONTROL)
share = answer["remedies"]["weights_ns"] / answer["findings"][0]["dealt_out_ns"]
verdict(at >= 0 or "Overloaded: rank 2" not in text or abs(share - 1) > 0.1,
        "rank 2's finding, weights that save as much as dealing it out, and no periodic rebalancing",
        f"{share:.0%} as much, and " + (text[at:at + 90] if at >= 0 else "no such advice"))
