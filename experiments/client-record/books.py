"""The book that each rank of client.cc takes its orders from, and writes its record in."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]

KNOWN_REGIONS = 5
MOST_TURNS = 65536
TALLY_NS = 1000
FINISH, EXIT_ZERO, EXIT_ONE, KILL, SEGFAULT = range(5)
FIELDS = ["start_ns", "period_ns", "last_turn", "how", "hold_turn", "stepless_from", "stepless_until", "tallies",
          "opened_ns", "turns", "ended_ns"]


class Book:
    def __init__(self, path: Path) -> None:
        self._words: Integers = np.memmap(
            path, np.int64, "r+" if path.exists() else "w+", shape=len(FIELDS) + 2 * MOST_TURNS)

    def __getitem__(self, field: str) -> int:
        return int(self._words[FIELDS.index(field)])

    def order(self, **fields: int) -> None:
        for field, value in fields.items():
            self._words[FIELDS.index(field)] = value

    def additions(self) -> Integers:
        """The calendar's time before and after each turn's additions."""
        times = np.array(self._words[len(FIELDS):]).reshape(-1, 2)
        return times[:np.count_nonzero(times[:, 1])]

    def fate(self) -> str:
        """A rank that was killed with its agent is lost, since nobody can know its end."""
        return "lost" if not self["ended_ns"] else "died" if self["how"] > EXIT_ZERO else "finished"


def known_totals(rank: int, turns: int) -> Integers:
    """What the rank had added to each known region after 0, 1, ... `turns` turns."""
    region = np.arange(KNOWN_REGIONS)
    noise = ((rank * 7919 + np.arange(turns)[:, None] * 104729 + region * 1299709) % 1000003) ** 2 % 1000003
    values = (((1000000 + noise) * np.where(noise % 97 == 0, 12, 4)) >> (2 * region)) + rank
    return np.vstack([np.zeros(KNOWN_REGIONS, np.int64), values.cumsum(0)])
