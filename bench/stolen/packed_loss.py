#!/usr/bin/python3
"""What the tracer cost packed.c by that program's own clock, with a 95% interval.

    packed_loss.py INTERVALS.log...

Whole runs differ by 2% on an idle virtual machine, so pairs of them cannot show 0.5%. But the tracer runs in few of
the stretches between barriers. Each burst of those, with the one after it for the caches, is compared with the calm
stretches on both sides. A stretch that is long by chance is more likely to be hit, so this errs against the tracer.
The recording calls are the same in all stretches, and are not counted. The control is the same sum for stretches
between the bursts, and should be zero.
"""
import sys

import numpy as np
from numpy.typing import NDArray

CALM_ON_EACH_SIDE = 8
DRAWS = 10_000


def excesses_us(length_us: NDArray[np.float64], is_hit: NDArray[np.bool_], is_calm: NDArray[np.bool_]) -> list[float]:
    calm = np.flatnonzero(is_calm)
    excesses = []
    for first, end in np.flatnonzero(np.diff(is_hit, prepend=False, append=False)).reshape(-1, 2):
        place = np.searchsorted(calm, first)
        usual_us = length_us[calm[max(0, place - CALM_ON_EACH_SIDE):place + CALM_ON_EACH_SIDE]].mean()
        excesses.append(float((length_us[first:end] - usual_us).sum()))
    return excesses


def main(logs: list[str]) -> None:
    found: dict[str, list[float]] = {"loss": [], "control": []}
    total_us = 0.0
    for log in logs:
        length_us, tracer_us = np.loadtxt(log, unpack=True)
        is_hit = (tracer_us > 0) | np.roll(tracer_us > 0, 1)
        is_control = np.roll(is_hit, 3 * CALM_ON_EACH_SIDE) & ~is_hit
        found["loss"] += excesses_us(length_us, is_hit, ~is_hit)
        found["control"] += excesses_us(length_us, is_control, ~is_hit & ~is_control)
        total_us += length_us.sum()
    for name, excesses in found.items():
        draws = np.random.default_rng(0).choice(excesses, (DRAWS, len(excesses))).sum(axis=1)
        low, high = 100 * np.percentile(draws, [2.5, 97.5]) / total_us
        print(f"{name}: {100 * sum(excesses) / total_us:.3f}% ({low:.3f} to {high:.3f}) "
              f"from {len(excesses)} bursts in {total_us / 1e6:.0f} s")


if __name__ == "__main__":
    main(sys.argv[1:])
