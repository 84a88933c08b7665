#!/usr/bin/python3
"""Writes teams.npy, partners.npy, noise.npy and crowd.npy, the timings of some golden traces."""

import numpy as np

STEPS, RANKS, TEAM = 24, 240, 24
rng = np.random.default_rng(1)


def work():
    """Loads that change every eighth step, with 2% of noise."""
    loads = rng.uniform(30e6, 60e6, (STEPS // 8, RANKS)).repeat(8, axis=0)
    return loads * (1 + 0.02 * rng.standard_normal(loads.shape))


def save(name, *regions):
    np.save(name, np.stack(regions, axis=2).astype(np.int64))


first, second = work(), work()
met = first.reshape(STEPS, -1, TEAM).max(axis=2).repeat(TEAM, axis=1)
met[3], met[16:] = first[3], first[16:]  # The teams do not meet in one step, nor in the last era.
ticks = work() // 4e6 * 4e6
save("teams", first, second, ticks, met - first, (met + second).max(axis=1, keepdims=True) - met - second)

met = np.maximum(first, first[:, (np.arange(RANKS) + rng.integers(-30, 31, (4, RANKS))) % RANKS].max(axis=1))
save("partners", first, second, met - first, (met + second).max(axis=1, keepdims=True) - met - second)

save("noise", *rng.uniform([[[9e7]], [[4e7]], [[0]], [[0]]], [[[1e8]], [[5e7]], [[1e8]], [[5e7]]], (4, 64, RANKS)))
save("crowd", *rng.integers(1e6, 2e6, (300, 2, 24)))
