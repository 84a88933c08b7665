#!/usr/bin/python3
"""Gives the `tidewater` pattern other neighbours, by working out its waits again.

Reads timings of shape (steps, ranks, 40), as `laggard export` writes them, and writes uint32 nanoseconds.
"""

import argparse
from itertools import product
from typing import Callable

import numpy as np
from numpy.typing import NDArray

Partners = NDArray[np.int64]  # A row for each partner, a column for each rank.
PHASES, PHASE_REGIONS, FIRST_HALO, ALLREDUCE = 4, 8, 32, 36
SIDE = 32


def shifted(ranks: int, *shifts: int) -> Partners:
    return np.array([np.roll(np.arange(ranks), -shift) for shift in shifts])


def cube(ranks: int, most_moves: int) -> Partners:
    """A periodic grid of 32 x 32 ranks a plane."""
    grid = np.arange(ranks).reshape(-1, SIDE, SIDE)
    moves = [move for move in product((-1, 0, 1), repeat=3) if np.abs(move).sum() <= most_moves]
    return np.array([np.roll(grid, move, (0, 1, 2)).ravel() for move in moves])


SHAPES: dict[str, Callable[[np.random.Generator, int], Partners]] = {
    "one-sided": lambda rng, ranks: shifted(ranks, -1, -SIDE),
    "irregular": lambda rng, ranks: (np.arange(ranks) + rng.integers(-64, 65, (4, ranks))) % ranks,
    "anywhere": lambda rng, ranks: rng.integers(ranks, size=(4, ranks)),
    "three-dimensions": lambda rng, ranks: shifted(ranks, 1, -1, SIDE, -SIDE, SIDE**2, -SIDE**2),
    "cube-6": lambda rng, ranks: cube(ranks, 1),
    "cube-26": lambda rng, ranks: cube(ranks, 3),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("timings")
    parser.add_argument("out")
    args = parser.parse_args()
    timings = np.load(args.timings).astype(np.uint32)
    rng, ranks = np.random.default_rng(1), timings.shape[1]
    partners = SHAPES[args.shape](rng, ranks)
    for step in timings:
        clock = np.zeros(ranks)
        for phase in range(PHASES):
            clock += step[:, phase * PHASE_REGIONS:(phase + 1) * PHASE_REGIONS].sum(axis=1)
            end = np.maximum(clock, clock[partners].max(axis=0)) + rng.lognormal(np.log(4e5), 0.2, ranks)
            step[:, FIRST_HALO + phase], clock = end - clock, end
        step[:, ALLREDUCE] = clock.max() - clock + rng.lognormal(np.log(2e5), 0.2, ranks)
    np.save(args.out, timings)


if __name__ == "__main__":
    main()
