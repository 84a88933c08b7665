#!/usr/bin/python3
"""The viewer's panel counts finished ranks as peers with no time, so an ordinary rank looks slow.

Trigger: two of four equal ranks finish early, and the view is of later steps. In the control none does.
"""

from lib.views import CONTROL, get, main, run_with_early_finishers, viewer


def check():
    with viewer(run_with_early_finishers()) as url:
        sums = get(url + "api/process?rank=0&steps=100-199")
        step = get(url + "api/step?step=150")
    assert sums["saved_steps"] == 100 and step["of_ranks"] == (4 if CONTROL else 2), (sums, step)
    solve = sums["regions"][0]
    return (
        abs(solve["peers_ns"] / solve["ns"] - 1) < 0.05,
        "rank 0's 1 s against its running peers' 1 s",
        f"{solve['ns'] / 1e9:.2f} s against {solve['peers_ns'] / 1e9:.2f} s of {sums['peers']}",
    )


main(check)
