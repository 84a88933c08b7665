#!/usr/bin/python3
"""The order "Slowest ranks first" reads a sample of the blocks, so on a long run the slowest rank can come last.

Trigger: over 256 blocks, and a slow spell in one that the sample skips. The control's run is a quarter as long.
"""

from lib.views import CONTROL, get, main, replay, viewer


def check():
    import numpy as np

    steps = 8192 if CONTROL else 32768
    work = (
        8e6 * (1 + 0.01 * np.random.default_rng(1).standard_normal((steps, 16, 1))) * np.linspace(1.05, 1, 16)[:, None]
    )
    work[4110:4140, 14] += 3e9
    work[4174:4204, 15] += 3e9  # The next block, so that one of the two is skipped.
    with viewer(replay("t.lag", work)) as url:
        answer = get(f"{url}api/order?order=slowness&ordered=0-{steps - 1}")
    lanes = answer if isinstance(answer, list) else next(of for of in answer.values() if isinstance(of, list))
    sums = work.sum((0, 2)) / 1e9
    return (
        max(lanes[14:]) < 2,
        f"ranks 14 and 15 ({sums[15]:.0f} s, the next {sums[0]:.0f} s) in the first two rows",
        f"rows {lanes[14] + 1} and {lanes[15] + 1} of 16",
    )


main(check)
