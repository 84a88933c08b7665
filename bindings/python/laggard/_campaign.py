"""Several traces that are read as one."""

from __future__ import annotations

import itertools
import os
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from ._reader import ask_campaign
from ._trace import open

if TYPE_CHECKING:
    import pandas as pd


class Campaign:
    """The jobs between checkpoints, in order: .lag files or, with the path of a cluster file, runs on its stores.

    Steps count on from one job to the next. Where `steps` is taken, it is text as on the command line, such as
    "100-199", "last:10min" or "label:43200-". Values are read from `traces`, since the jobs may differ in shape.
    """

    def __init__(
        self, names: Iterable[str | os.PathLike[str]], *, cluster: str | os.PathLike[str] | None = None
    ) -> None:
        if isinstance(names, str):
            raise TypeError("a campaign takes a list of traces")
        self._names = list(names)
        if not self._names:
            raise ValueError("a campaign needs at least one trace")
        self.traces = tuple(open(name, cluster=cluster) for name in self._names)

    def __repr__(self) -> str:
        return f"<laggard.Campaign: {len(self.traces)} jobs, {self.steps} steps>"

    @property
    def steps(self) -> int:
        return sum(trace.steps for trace in self.traces)

    @property
    def first_steps(self) -> list[int]:
        """The campaign's number for step 0 of each trace."""
        return [0, *itertools.accumulate(trace.steps for trace in self.traces[:-1])]

    def report(self, steps: str = "") -> dict[str, Any]:
        """What `laggard report A B C --json` prints."""
        return dict(self._ask(steps, report=True))

    def stragglers(self, steps: str = "") -> pd.DataFrame:
        """As Trace.stragglers(), with the campaign's steps and each episode's `job`, counted from 1."""
        import pandas as pd

        frames = []
        for place, (first, count) in enumerate(self._ask(steps, report=False)):
            if count > 0:
                own = self.traces[place].stragglers(slice(first, first + count))
                frames.append(own.assign(first_step=own["first_step"] + self.first_steps[place], job=place + 1))
        episodes = pd.concat([frame for frame in frames if len(frame)] or frames[:1])
        return episodes.sort_values("excess_ns", ascending=False, kind="stable", ignore_index=True)

    def _ask(self, steps: str, report: bool) -> Any:
        names = [os.fsencode(name) for name in self._names]
        return ask_campaign([trace._snapshot for trace in self.traces], names, steps, report)
