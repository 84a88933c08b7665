#!/usr/bin/python3
"""Estimates the fewest bytes in which any coder could keep each step's work within 2% of that step's maximum.

    experiments/real-timings/least_bits.py TIMINGS.npy WAIT_COLUMNS

By the chain rule, no coder needs less than the sum of each value's rate-distortion function, given all earlier values
exactly. That holds for vector quantisers and any block length. The values' distributions are unknown, so they are
learned, from the other half of the ranks. A better model would give less: compare the figures of the three models.
It needs scikit-learn.
"""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sklearn.ensemble import HistGradientBoostingRegressor

Array = NDArray[Any]
GRID = 8  # Points in a tolerance.
CLASSES = 24  # Of expected error, each with a distribution of its own.


def clues_for(cells: Array, region: int) -> Array:
    """Whatever is known before a value: its line's exact figures, and earlier steps, regions and ranks."""
    line = cells[:, :, region]
    steps = np.arange(len(line))[:, None]
    shares = cells / (cells.mean(axis=1, keepdims=True) + 1e-9)
    before = np.concatenate([np.ones_like(shares[:1]), shares[:-1]])
    usual = np.cumsum(before, axis=0) / (steps[..., None] + 1)
    mean = line.mean(axis=1, keepdims=True)
    past = [np.where(steps >= lag, np.roll(shares[:, :, region], lag, axis=0), 1) * mean for lag in (1, 2, 3, 4, 8)]
    surprise = cells - (before + usual) / 2 * cells.mean(axis=1, keepdims=True)
    ranks = np.arange(line.shape[1])
    beside = [np.roll(of, lag, axis=1) * (ranks >= lag)
              for of in (line, surprise[:, :, region]) for lag in (1, 2, 4, 8, 40)]
    earlier = [of[:, :, other] for other in range(region) for of in (shares / (usual + 1e-3), surprise)]
    known = [usual[:, :, region] * mean, *past, *beside, *earlier, mean, line.max(axis=1, keepdims=True), steps]
    return np.stack(np.broadcast_arrays(*known), axis=2)


def rate_bits(errors: Array) -> float:
    """Blahut's lower bound on the rate at which no error passes one tolerance."""
    points = np.round(errors.clip(-200, 200) * GRID).astype(int)
    chances = np.pad(np.bincount(points - points.min()) / len(points), GRID)
    reach, outputs = np.ones(2 * GRID + 1), np.full(len(chances), 1 / len(chances))
    for _ in range(2000):
        covered = np.convolve(outputs, reach, "same") + 1e-300
        gains = np.convolve(chances / covered, reach, "same")
        outputs *= gains
    return max(float(-(chances * np.log2(covered)).sum() - np.log2(gains.max())), 0)


def predicted(clues: Array, wanted: Array, trees: int) -> Array:
    """Each half of the ranks, in runs of eight, from the other."""
    odd = np.arange(wanted.shape[1]) // 8 % 2 == 1
    guess = np.empty_like(wanted)
    for half in (odd, ~odd):
        model = HistGradientBoostingRegressor(loss="absolute_error", max_iter=trees, random_state=1)
        model.fit(clues[:, ~half].reshape(-1, clues.shape[2]), wanted[:, ~half].ravel())
        guess[:, half] = model.predict(clues[:, half].reshape(-1, clues.shape[2])).reshape(len(wanted), -1)
    return guess


def main() -> None:
    values = np.load(sys.argv[1]).astype(float)
    waits = [int(column) for column in sys.argv[2].split(",")]
    cells = np.delete(values / (0.02 * values.max(axis=(1, 2), keepdims=True)), waits, axis=2)
    for trees in (25, 100, 400):
        bits = 0.0
        for region in range(cells.shape[2]):
            line = cells[:, :, region]
            coded = np.broadcast_to(line.max(axis=1, keepdims=True) > 2, line.shape)  # Else one value serves all.
            if not coded.any():
                continue
            clues = clues_for(cells, region)
            errors = line - clues[:, :, 0]
            errors -= predicted(clues, errors, trees)
            order = np.argsort(predicted(clues, np.abs(errors), trees)[coded])
            bits += sum(len(part) * rate_bits(part) for part in np.array_split(errors[coded][order], CLASSES))
        row_bits = bits / values.shape[0] / values.shape[1]
        gigabytes = row_bits * 32_768 * 43_200 / 8e9
        print(f"{trees} trees: {row_bits:.2f} bits a rank and step, {gigabytes:.2f} GB in twelve hours", flush=True)


if __name__ == "__main__":
    main()
