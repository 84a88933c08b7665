#!/usr/bin/python3
"""Over budget, "Who was the slowest" gives one rank all the steps of a window, and is not marked as an estimate.

Trigger: a budget at which steps lose their own lists. The control has room for full detail.
"""

import re

from lib.views import CONTROL, laggard, main, report, simulate


def check():
    faults = []
    for name, budget in (("noisy --steps 640", "300kB"), ("straggler --steps 1280", "15kB")):
        flags, short = f"--ranks 1024 --pattern {name}", name.split()[0]
        full = simulate(f"{short}-full.lag", flags)
        tight = simulate(f"{short}.lag", f"{flags} --budget {'100MB' if CONTROL else budget}")
        table = re.search(r"Who was the slowest.*?(\n\n|$)", laggard("report", tight, "--top", 10), re.S)
        print(table[0] if table else "no table")
        if not table or re.search(r"estimat|about|~|window|at most", table[0]):
            continue
        for row in report(tight)["processes"][:10]:
            [true] = report(full, "--ranks", row["rank"])["processes"] or [{"slowest_steps": 0, "lost_ns": 0}]
            if row["lost_ns"] > 1.5 * true["lost_ns"]:
                faults.append(
                    f"{short} rank {row['rank']}: {row['slowest_steps']} steps and {row['lost_ns'] / 1e9:.2f} s "
                    f"for {true['slowest_steps']} and {true['lost_ns'] / 1e9:.2f} s"
                )
    return not faults, "exact rows, lower bounds or a mark", "; ".join(faults) or "that"


main(check)
