#!/usr/bin/python3
"""At the budget's fifth rung, the report invents time outside any region, and lengthens the run by it.

Trigger: a simulated run, which has no clock, in one very wide window. The control has room for full detail.
"""

from lib.views import CONTROL, main, report, simulate


def check():
    flags = "--pattern noisy --ranks 1024 --steps 640"
    tight = report(simulate("t.lag", f"{flags} --budget {'100MB' if CONTROL else 6500}"))
    true = report(simulate("full.lag", flags), "--steps", f"0-{tight['saved_steps'] - 1}")
    least, true_ns = (
        sum(of[key] for of in found["account"] if of["part"] == "untimed") / 1e9
        for found, key in ((tight, "least_ns"), (true, "most_ns"))
    )
    return (
        least <= true_ns + 0.001 * true["wall_ns"] / 1e9,
        f"{true_ns:.2f} s outside any region in {true['wall_ns'] / 1e9:.1f} s",
        f"at least {least:.2f} s in {tight['wall_ns'] / 1e9:.1f} s",
    )


main(check)
