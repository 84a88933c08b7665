"""The Trace class. Its methods may be called from several threads at once."""

from __future__ import annotations

import json
import operator
import os
import threading
import warnings
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._keys import Counts, Group, Ranks, Regions, Steps, columns_of, group_of, is_single, ranks_of, steps_of
from ._reader import ENTRY, STRAGGLER, TALLY, WINDOW, Selection, Snapshot

# pandas takes longer to import than most queries take to run, so only the frames load it.
if TYPE_CHECKING:
    import pandas as pd

_REPLACING = threading.Lock()


def open(
    name: str | os.PathLike[str], *, cluster: str | os.PathLike[str] | None = None, grid: Sequence[int] = ()
) -> Trace:
    """Opens a .lag file or, with the path of a cluster file, the run of that name on its stores.

    `grid` is the ranks' shape, such as (32, 48), by which they can then be selected and are named.
    """
    paths = [None if path is None else os.fsencode(path) for path in (name, cluster)]
    if any(path and b"\0" in path for path in paths):
        raise ValueError("embedded null byte")
    snapshot = Snapshot("open", *paths, grid="x".join(map(str, grid)))
    snapshot.select()  # Refuses a grid of another size.
    trace = Trace(snapshot)
    for flaw in trace.info["damage"]:
        warnings.warn(flaw, stacklevel=2)
    return trace


def _ranks(snapshot: Snapshot, ranks: Ranks, group: int | None) -> NDArray[np.int64]:
    """In the order wanted."""
    wanted = ranks_of(ranks, snapshot)
    if group is None:
        return wanted
    inside = np.isin(wanted, list(snapshot.groups.values())[group])
    if wanted.size > 0 and not inside.any():
        raise IndexError(f"none of those ranks is in the group {list(snapshot.groups)[group]!r}")
    return wanted[inside]


def _select(
    snapshot: Snapshot,
    steps: Steps,
    ranks: Ranks = None,
    columns: Regions = None,
    group: Group = None,
    of_counts: bool = False,
) -> Selection:
    place = group_of(group, list(snapshot.groups))
    return Selection(
        steps_of(steps, snapshot),
        np.unique(_ranks(snapshot, ranks, place)),
        columns_of(columns, snapshot.counts, "count") if of_counts else columns_of(columns, snapshot.regions),
        place,
        snapshot.grid,
    )


def _nesting(snapshot: Snapshot) -> NDArray[np.float64]:
    """One at [inner, outer] where the two are one region, or the first lies in the second at any depth."""
    regions, nesting = snapshot.info["regions"], np.eye(len(snapshot.regions))
    for inner, region in enumerate(regions):
        while "parent" in region:
            outer = snapshot.regions.index(region["parent"])
            nesting[inner, outer], region = 1, regions[outer]
    return nesting


def _array(
    snapshot: Snapshot,
    steps: Steps,
    ranks: Ranks,
    columns: Regions,
    group: Group,
    inclusive: bool = False,
    *,
    errors: bool,
    each_step: bool = False,
    of_counts: bool = False,
) -> NDArray[np.float64]:
    def read(chosen: Regions) -> NDArray[np.float64]:
        return snapshot.values(_select(snapshot, steps, ranks, chosen, group, of_counts), errors, each_step, of_counts)

    if inclusive:
        nesting = _nesting(snapshot)[:, columns_of(columns, snapshot.regions)]
        inner = np.flatnonzero(nesting.any(axis=1))
        values = read(inner) @ nesting[inner]
    else:
        values = read(columns)
    wanted = _ranks(snapshot, ranks, group_of(group, list(snapshot.groups)))
    if np.any(np.diff(wanted) <= 0):
        values = values[:, np.unique(wanted, return_inverse=True)[1]]
    single = [is_single(key) and not isinstance(key, str) for key in (steps, ranks)] + [is_single(columns)]
    axes: Any = [0 if dropped else slice(None) for dropped in single]
    result: NDArray[np.float64] = values[tuple(axes)]
    return result


class Trace:
    """One run. Times are nanoseconds. Use laggard.open() to get one.

    `steps` is a step or a slice of them, and selects every window that holds one. `ranks` and `regions` index as
    in NumPy, and regions can also be named. None selects all. `group` keeps only the ranks of one of
    `groups`, and makes every figure one of that group alone. Steps and ranks may also be text as on the command
    line, such as "90s-2min" and "3-5x10-12".
    """

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = snapshot

    def __repr__(self) -> str:
        return "<laggard.Trace {run!r}: {steps} steps, {ranks} ranks, {0} regions, {state}>".format(
            len(self.regions), **self.info
        )

    @property
    def info(self) -> dict[str, Any]:
        """What `laggard info --json` prints."""
        return dict(self._snapshot.info)

    @property
    def alerts(self) -> list[dict[str, Any]]:
        """The hangs and slowdowns that were told while the job ran, as `--on-alert` gets them."""
        return list(self._snapshot.info["alerts"])

    @property
    def steps(self) -> int:
        return int(self._snapshot.info["steps"])

    @property
    def ranks(self) -> int:
        return int(self._snapshot.info["ranks"])

    @property
    def regions(self) -> list[str]:
        """Their names, in the order of the arrays' last axis."""
        return list(self._snapshot.regions)

    @property
    def counts(self) -> list[str]:
        """The names of what the processes counted, in the order of the last axis of count_values()."""
        return list(self._snapshot.counts)

    @property
    def hosts(self) -> list[str]:
        """Each rank's host. Empty until a window is saved."""
        return self._snapshot.hosts()

    @property
    def groups(self) -> dict[str, NDArray[np.int64]]:
        """The ranks of each group that does one job. An ordinary run has a single one."""
        return {name: ranks.copy() for name, ranks in self._snapshot.groups.items()}

    @property
    def ends(self) -> NDArray[np.int64]:
        """For each rank, the first step in which it is absent, or `steps` if there is none."""
        ends = np.full(self.ranks, self.steps, np.int64)
        for departure in self._snapshot.info["departures"]:
            for ranks in departure["ranks"]:
                ends[ranks["first"]:ranks["first"] + ranks["count"]] = departure["step"]
        return ends

    @property
    def ended(self) -> bool:
        return bool(self._snapshot.info["state"] != "unfinished")

    def refresh(self) -> bool:
        """Takes in what a live run has saved since, and returns whether there was any."""
        newer = self._snapshot.newer()
        # Another thread may have asked later, and had its answer sooner.
        with _REPLACING:
            grew = bool(newer.info["bytes"] > self._snapshot.info["bytes"])
            if grew:
                self._snapshot = newer
        return grew

    def values(
        self,
        steps: Steps = None,
        ranks: Ranks = None,
        regions: Regions = None,
        *,
        group: Group = None,
        inclusive: bool = False,
        each_step: bool = False,
    ) -> NDArray[np.float64]:
        """An array by window, rank and region: one plane for each row of windows(steps), all NaN for a gap.

        With `inclusive`, each region's time includes that of the regions inside it. With `each_step`, there is a
        plane for each step instead, which is an estimate where the budget summed steps into a window.
        """
        return _array(self._snapshot, steps, ranks, regions, group, inclusive, errors=False, each_step=each_step)

    def errors(
        self,
        steps: Steps = None,
        ranks: Ranks = None,
        regions: Regions = None,
        *,
        group: Group = None,
        inclusive: bool = False,
        each_step: bool = False,
    ) -> NDArray[np.float64]:
        """The most by which each of values() can be off: zero where it is exact."""
        return _array(self._snapshot, steps, ranks, regions, group, inclusive, errors=True, each_step=each_step)

    def __getitem__(self, key: Steps | tuple[Steps, Ranks] | tuple[Steps, Ranks, Regions]) -> NDArray[np.float64]:
        """trace[steps, ranks, regions] is trace.values(steps, ranks, regions)."""
        keys: list[Any] = list(key) if isinstance(key, tuple) else [key]
        for at, part in enumerate(keys):
            if part is Ellipsis:
                keys[at:at + 1] = [None] * (4 - len(keys))
        return self.values(*keys)

    def windows(self, steps: Steps = None) -> pd.DataFrame:
        """A row for each saved window and each gap, with the fields of `laggard windows --json`."""
        from . import _frames

        snapshot = self._snapshot
        selection = _select(snapshot, steps)
        records = np.frombuffer(snapshot.ask("windows", selection), WINDOW)
        gaps, blocks = snapshot.json("gaps", selection), snapshot.json("blocks", selection)
        return _frames.windows(records, gaps, blocks, snapshot.info["window_error"])

    def slowest(
        self,
        steps: Steps = None,
        ranks: Ranks = None,
        regions: Regions = None,
        *,
        group: Group = None,
        total: bool = False,
    ) -> pd.DataFrame:
        """The ten-slowest lists, a row for each place. With `total`, those of total work."""
        from . import _frames

        snapshot = self._snapshot
        entries = snapshot.ask("total_entries" if total else "entries", _select(snapshot, steps, ranks, regions, group))
        return _frames.slowest(np.frombuffer(entries, ENTRY), None if total else snapshot.regions)

    def summary(
        self, steps: Steps = None, regions: Regions = None, *, group: Group = None, total: bool = False
    ) -> pd.DataFrame:
        """Figures over all ranks, a row for each step and region. With `total`, those of total work."""
        from . import _frames

        snapshot = self._snapshot
        answer = snapshot.ask("total_tallies" if total else "tallies", _select(snapshot, steps, None, regions, group))
        tallies = np.frombuffer(answer, TALLY)
        kinds = [region["kind"] for region in snapshot.info["regions"]]
        return _frames.summary(tallies, None if total else snapshot.regions, kinds)

    def count_values(
        self, steps: Steps = None, ranks: Ranks = None, counts: Counts = None, *, group: Group = None
    ) -> NDArray[np.float64]:
        """An array by window, rank and count, with the planes of values(). Each is a sum over its window's steps."""
        return _array(self._snapshot, steps, ranks, counts, group, errors=False, of_counts=True)

    def count_errors(
        self, steps: Steps = None, ranks: Ranks = None, counts: Counts = None, *, group: Group = None
    ) -> NDArray[np.float64]:
        """The most by which each of count_values() can be off: zero where it is exact."""
        return _array(self._snapshot, steps, ranks, counts, group, errors=True, of_counts=True)

    def largest(self, steps: Steps = None, ranks: Ranks = None, counts: Counts = None) -> pd.DataFrame:
        """The lists of each count's ten largest, a row for each place."""
        from . import _frames

        snapshot = self._snapshot
        entries = snapshot.ask("count_entries", _select(snapshot, steps, ranks, counts, of_counts=True))
        return _frames.largest(np.frombuffer(entries, ENTRY), snapshot.counts)

    def count_summary(self, steps: Steps = None, counts: Counts = None) -> pd.DataFrame:
        """Figures over all ranks, a row for each step and count."""
        from . import _frames

        snapshot = self._snapshot
        tallies = snapshot.ask("count_tallies", _select(snapshot, steps, None, counts, of_counts=True))
        return _frames.count_summary(np.frombuffer(tallies, TALLY), snapshot.counts)

    def region_tree(self, steps: Steps = None, *, group: Group = None) -> pd.DataFrame:
        """A row for each region: its parent, and a rank's mean time in it without and with those inside it."""
        from . import _frames

        snapshot = self._snapshot
        means_ns = np.frombuffer(snapshot.ask("means", _select(snapshot, steps, group=group)), np.float64)
        own_ns = means_ns.reshape(-1, max(len(snapshot.regions), 1)).sum(axis=0)[:len(snapshot.regions)]
        inclusive_ns = np.where(_nesting(snapshot), own_ns[:, None], 0).sum(axis=0)
        return _frames.region_tree(snapshot.info["regions"], own_ns, inclusive_ns)

    def interference(self, steps: Steps = None, ranks: Ranks = None, *, group: Group = None) -> pd.DataFrame:
        """A row for each interval in which ranks had no core or were stopped, with each one's mean loss."""
        from . import _frames

        snapshot = self._snapshot
        return _frames.interference(snapshot.json("interference", _select(snapshot, steps, ranks, group=group)))

    def calls(self, ranks: Ranks = None, *, group: Group = None) -> pd.DataFrame:
        """A row for each MPI call site, with the fields of `laggard calls --json`, of those ranks together.

        What that command says of calls that the trace lacks comes as warnings.
        """
        from . import _frames

        snapshot = self._snapshot
        answer = snapshot.json("calls", _select(snapshot, None, ranks, group=group))
        for limit in answer["limits"]:
            warnings.warn(f"laggard calls: {limit}", stacklevel=2)
        return _frames.calls(answer["sites"])

    def stragglers(
        self, steps: Steps = None, ranks: Ranks = None, regions: Regions = None, *, group: Group = None,
        top: int | None = None,
    ) -> pd.DataFrame:
        """A row for each episode, worst first, with the fields of `laggard stragglers --json`.

        `top` gives only the worst so many. Up to 200 of a whole long run come at once from its stored sums.
        What that command says of episodes that it left out, or could not find, comes as warnings.
        """
        from . import _frames

        snapshot = self._snapshot
        if top is not None and operator.index(top) < 1:
            raise ValueError(f"top must be at least 1, not {top}")
        count = 2 ** 63 if top is None else min(operator.index(top), 2 ** 63)
        answer = snapshot.analyse(f"stragglers {count}", _select(snapshot, steps, ranks, regions, group))
        start = 8 + int(np.frombuffer(answer, np.uint64, 1)[0])
        for limit in json.loads(answer[8:start]):
            warnings.warn(f"laggard stragglers: {limit}", stacklevel=2)
        records = np.frombuffer(answer, STRAGGLER, offset=start)
        return _frames.stragglers(records, snapshot.regions, snapshot.hosts() or [""] * snapshot.info["ranks"])

    def weights(
        self, steps: Steps = None, ranks: Ranks = None, regions: Regions = None, *, group: Group = None
    ) -> NDArray[np.int64]:
        """Each rank's work, in rising order of rank, as `laggard export --format weights` gives it."""
        snapshot = self._snapshot
        once = None if regions is None else np.unique(columns_of(regions, snapshot.regions))
        return np.array(snapshot.json("weights", _select(snapshot, steps, ranks, once, group)), np.int64)

    def history(self, ranks: Ranks) -> pd.DataFrame:
        """These ranks' mean work in a step beside that of all, in a few spans of steps, as in `laggard history`."""
        import pandas as pd

        snapshot = self._snapshot
        rows = snapshot.json("history", _select(snapshot, None, ranks, None, None))
        return pd.DataFrame(rows, columns=["first_step", "steps", "ns", "mean_ns"], dtype=np.int64)

    def report(
        self, steps: Steps = None, ranks: Ranks = None, regions: Regions = None, *, group: Group = None
    ) -> dict[str, Any]:
        """What `laggard report --json` prints."""
        snapshot = self._snapshot
        return dict(json.loads(snapshot.analyse("report", _select(snapshot, steps, ranks, regions, group)).raw))
