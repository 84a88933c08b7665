"""Whom a drawn program would say that its waits are for: rightly, in part, or as it was some time ago."""

from pathlib import Path

import numpy as np
from program import Array, Phase, Program

MOST_NEIGHBOURS, MOST_WAITS = 256, 16
# How often each is drawn with `--partners mixed`.
STATEMENTS = {"true": .6, "missing": .2, "stale": .2}
STALE_SHARE = 0.3  # Of the ranks.


def waits_for(phase: Phase, ranks: int) -> Array:
    """By rank and other. A wait that is for everyone only now and then states its neighbours."""
    def probed(step: int) -> Array:
        return np.stack([np.asarray(phase.coupling(late, step)) > 0 for late in np.eye(ranks)], 1)
    first = probed(0)
    return probed(1) if first.all() else first


def statement_of(seed: int, partners: str) -> str:
    """It takes no draw from the program's."""
    if partners != "mixed":
        return partners
    return str(np.random.default_rng([seed, 1]).choice(list(STATEMENTS), p=list(STATEMENTS.values())))


def flags_for(program: Program, statement: str, folder: Path) -> list[str]:
    """Those of `laggard replay`. The lists are written into that folder."""
    if statement == "none":
        return []
    random, flags = np.random.default_rng(program.ranks), []
    phases = list({phase.wait: phase for phase in program.phases}.values())[:MOST_WAITS]
    if statement == "missing":
        del phases[random.integers(len(phases))]
    for phase in phases:
        near, source = waits_for(phase, program.ranks), "all"
        if not near.all():
            if statement == "stale":
                near = np.where(random.random((program.ranks, 1)) < STALE_SHARE, np.roll(near, 3, 1), near)
            most = near.sum(1).max()
            if most > MOST_NEIGHBOURS:
                continue
            lists = np.argsort(~near, 1, kind="stable")[:, :most]
            source = str(folder / f"near_{phase.wait}.npy")
            np.save(source, np.where(np.take_along_axis(near, lists, 1), lists, -1))
        flags += ["--neighbours", f"{phase.wait}={source}"]
    return flags
