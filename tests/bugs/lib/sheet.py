"""A solver whose ranks lie on a sheet. Twice a step they work, wait for neighbours, work and wait for all."""
import os

import numpy as np
from lib.answers import FOLDER, replay

SIDE, STEPS, EACH = 32, 320, 32
RANKS = SIDE * SIDE
NAMES = ["flow", "halo1", "solve", "sum1", "salt", "halo2", "mix", "sum2"]
SLOW = [(range(160, 192), 10), (range(704, 736), 80), ([77, 901], 160), ([333, 555], 230)]


def in_rows(across=45):
    """Rows of tiles, the last of which is short."""
    rank = np.arange(RANKS)
    row, column = np.divmod(rank, across)
    sides = [rank, rank - across, rank + across, *(row * across + (column + d) % across for d in (-1, 1))]
    return np.stack([np.where((side >= 0) & (side < RANKS), side, rank) for side in sides])


def in_z_order():
    x, y = (sum((np.arange(RANKS) >> 2 * bit + axis & 1) << bit for bit in range(5)) for axis in (0, 1))
    at = np.zeros((SIDE, SIDE), int)
    at[x, y] = np.arange(RANKS)
    return np.stack([at[(x + dx).clip(0, SIDE - 1), (y + dy).clip(0, SIDE - 1)]
                     for dx, dy in ((0, 0), (1, 0), (-1, 0), (0, 1), (0, -1))])


def play(slow, grid=in_z_order, seed=3):
    """Milliseconds by step, rank and region, and the cells. Each of `slow` is 50% slower for 80 steps."""
    rng = np.random.default_rng(seed)
    cells = np.repeat(rng.normal(100_000, 1_200, (STEPS // 16, RANKS)).round(), 16, axis=0)
    work = cells[:, :, None] * np.array([4e-4, 2e-4, 5e-4, 2e-5]) * rng.normal(1, 0.006, (STEPS, RANKS, 4))
    work *= np.repeat(rng.normal(1, 0.012, RANKS // 16), 16)[:, None]
    for ranks, first in slow:
        work[first:first + 80, list(ranks)] *= 1.5
    now, columns = np.zeros((STEPS, RANKS)), []
    for phase in range(4):
        now = now + work[:, :, phase]
        met = now[:, grid()].max(axis=1) if grid and phase % 2 == 0 else now.max(axis=1, keepdims=True)
        columns += [work[:, :, phase], met + 1 - now]
        now = now + columns[-1]
    return np.stack(columns, axis=2), cells


def wall_s(slow, **how):
    return play(slow, **how)[0][:, 0].sum() / 1e3


def trace(slow, *flags, **how):
    ms, cells = play(slow, **how)
    np.save(os.path.join(FOLDER, "cells.npy"), cells.astype(np.int64))
    return replay(ms, NAMES, "--counts", f"cells={FOLDER}/cells.npy", *flags, waits=NAMES[1::2])


def kept(name):
    return os.path.join(os.path.dirname(os.path.abspath(__file__)), "traces", name + ".lag")
