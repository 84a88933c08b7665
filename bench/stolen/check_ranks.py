#!/usr/bin/python3
"""Checks every value of a trace that ranks.c made with `steps` or `front`, by drawing its random numbers again.

    check_ranks.py LAGGARD TRACE STEPS [front]
"""
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

REGIONS = 40
RANKS_AT_ONCE = 4096
# A compiler may fuse a product and a sum, which changes a value's last nanosecond.
ROUNDING_NS = 2 * REGIONS


class Drand48:
    """One generator for each rank."""

    def __init__(self, ranks: range) -> None:
        seeds = np.array(ranks, np.uint64) * np.uint64(2654435761) % np.uint64(1 << 32)
        self._state = seeds * np.uint64(1 << 16) + np.uint64(0x330E)

    def __call__(self) -> NDArray[np.float64]:
        self._state = (self._state * np.uint64(0x5DEECE66D) + np.uint64(11)) % np.uint64(1 << 48)
        return np.asarray(self._state / (1 << 48), np.float64)


def recorded_ns(ranks: range, size: int, steps: int, has_front: bool) -> NDArray[np.float64]:
    """By step, rank and region."""
    draw = Drand48(ranks)
    load = 0.8 + 0.1 * draw()
    seconds = np.empty((steps, len(ranks), REGIONS))
    for step, region in np.ndindex(steps, REGIONS):
        bell = 2 * (draw() + draw() + draw() - 1.5)
        seconds[step, :, region] = (0.16 if region < 4 else 0.01) * load * (1 + 0.02 * bell)
    if has_front:
        distance = 20 * (np.array(ranks) / size - np.arange(steps)[:, None] % 600 / 600)
        seconds[:, :, 0] *= np.maximum(1, 1.5 - 0.5 * distance * distance)
    seconds[:, :, -1] = 1 - seconds[:, :, :-1].sum(axis=2)
    return np.asarray(np.trunc(seconds * 1e9), np.float64)


def main(laggard: str, trace: str, steps: int, has_front: bool) -> None:
    def ask(command: str, *words: str) -> str:
        return subprocess.run([laggard, command, trace, *words], check=True, text=True, stdout=subprocess.PIPE).stdout

    info = json.loads(ask("info", "--json"))
    if (info["saved_steps"], info["gap_steps"]) != (steps, 0):
        sys.exit(f"{info['saved_steps']} of {steps} steps are saved, and {info['gap_steps']} are gaps")
    firsts = [json.loads(line)["first_step"] for line in ask("windows", "--json").splitlines()]
    largest, errors = np.zeros((2, len(firsts)))
    with tempfile.TemporaryDirectory() as folder:
        for first in range(0, info["ranks"], RANKS_AT_ONCE):
            ranks, path = range(first, min(first + RANKS_AT_ONCE, info["ranks"])), Path(folder) / "part.npy"
            ask("export", "--format", "npy", "--ranks", f"{first}-{ranks[-1]}", "--out", str(path))
            truth = np.add.reduceat(recorded_ns(ranks, info["ranks"], steps, has_front), firsts)
            largest = np.maximum(largest, truth.max(axis=(1, 2)))
            errors = np.maximum(errors, np.abs(np.load(path) - truth).max(axis=(1, 2)))
            path.unlink()
    worst = ((errors - ROUNDING_NS) / largest).max()
    print(f"{steps * info['ranks'] * REGIONS:,} values; the worst is off by {worst:.2%} of its window's maximum")
    sys.exit(0 if worst <= info["window_error"] else 1)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:] == ["front"])
