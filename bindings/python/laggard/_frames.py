"""Lays the reader's answers out as pandas frames, with the same columns however few the rows."""

from __future__ import annotations

from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ._reader import EPISODE_FIGURES, EPISODE_MARKS


def _where(records: NDArray[Any], regions: list[str] | None, noun: str = "region") -> dict[str, Any]:
    columns = {"first_step": records["first_step"], "steps": records["steps"]}
    if regions is not None:
        columns[noun] = pd.Categorical.from_codes(records["column"], regions)
    return columns


def _texts(words: list[str | None], places: NDArray[Any]) -> NDArray[np.object_]:
    return np.array(words, dtype=object)[places.astype(np.int8)]


def windows(
    records: NDArray[Any], gaps: list[dict[str, Any]], blocks: dict[str, dict[str, Any]], window_error: float
) -> pd.DataFrame:
    """`gaps` has the JSON object of each record that is not saved, and `blocks` that of one in each block."""
    saved, untimed = records["saved"], records["begin_ns"] < 0

    def of_gaps(name: str) -> NDArray[np.object_]:
        column = np.full(len(records), None)
        for place, gap in zip(np.flatnonzero(~saved), gaps):
            column[place] = gap[name]
        return column

    def of_blocks(name: str) -> NDArray[np.object_]:
        values = np.full(records["block"].max(initial=0) + 1, None)
        for block, window in blocks.items():
            values[int(block)] = window.get(name)
        return np.where(saved, values[records["block"]], np.array(None))

    more_missing = np.zeros(len(records), bool)
    more_missing[~saved] = [gap["more_missing"] for gap in gaps]
    columns = {
        "state": _texts(["gap", "saved"], saved),
        "reason": of_gaps("reason"),
        "explanation": of_gaps("explanation"),
        "window_error": np.where(saved, window_error, np.nan),
        "region_error": np.where(records["region_ppm"] > 0, records["region_ppm"] / 1e6, np.nan),
        "step_lists": pd.arrays.BooleanArray(records["step_lists"], ~saved),
        "work_steps": pd.arrays.BooleanArray(records["work_steps"], ~saved),
        "label": pd.arrays.IntegerArray(records["label"], ~saved),
        "end_unix_ms": pd.arrays.IntegerArray(records["end_unix_ms"], untimed | ~saved),
        "missing_ranks": of_gaps("missing_ranks"),
        "more_missing": pd.arrays.BooleanArray(more_missing, saved.copy()),
        "cut": _texts([None, "steps", "clock"], saved.astype(np.int8) + records["by_clock"]),
        "begin_ns": pd.arrays.IntegerArray(records["begin_ns"], untimed),
        "wall_ns": pd.arrays.IntegerArray(records["wall_ns"], untimed.copy()),
        "region_errors": of_blocks("region_errors"),
        "step_error": np.where(records["step_ppm"] > 0, records["step_ppm"] / 1e6, np.nan),
        "folded": pd.array(of_blocks("folded"), dtype="boolean"),
    }
    return pd.DataFrame(_where(records, None) | columns, copy=False)


def interference(intervals: list[dict[str, Any]]) -> pd.DataFrame:
    types = {"first_step": "int64", "steps": "int64", "ranks": "object", "off_core_ns": "int64", "stopped_ns": "int64"}
    return pd.DataFrame(intervals, columns=list(types)).astype(types)


def stragglers(records: NDArray[Any], regions: list[str], hosts: list[str]) -> pd.DataFrame:
    """`records` has one for each rank of each episode."""
    starts = np.flatnonzero(np.diff(records["episode"], prepend=-1))
    episodes, ranks, edges = records[starts], records["rank"].tolist(), [*starts.tolist(), len(records)]
    who = {
        "ranks": pd.Series([ranks[start:end] for start, end in zip(edges, edges[1:])], dtype=object),
        "host": np.array(hosts, dtype=object)[episodes["worst_rank"]],
    }
    figures = {name: episodes[name] for name in EPISODE_FIGURES}
    marks = {name: episodes[name] != 0 for name in EPISODE_MARKS}
    return pd.DataFrame(_where(episodes, regions) | who | figures | marks, copy=False)


def slowest(entries: NDArray[Any], regions: list[str] | None) -> pd.DataFrame:
    places = {name: entries[name] for name in ("place", "rank", "ns")}
    return pd.DataFrame(_where(entries, regions) | places, copy=False)


def _exact_sums(tallies: NDArray[Any]) -> NDArray[Any]:
    """Floats, or Python's integers if a float cannot hold one of them."""
    sums: NDArray[Any] = tallies["sum_ns"]
    rests = tallies["sum_rest_ns"]
    if not rests.any():
        return sums
    return np.array([of if np.isnan(of) else int(of) + int(rest) for of, rest in zip(sums, rests)], dtype=object)


def summary(tallies: NDArray[Any], regions: list[str] | None, kinds: list[str]) -> pd.DataFrame:
    mean_ns, max_ns = tallies["mean_ns"], tallies["max_ns"]
    figures = {
        "sum_ns": _exact_sums(tallies),
        "mean_ns": mean_ns,
        "max_ns": max_ns,
        "slowest_rank": pd.array(tallies["slowest_rank"], dtype="Int64"),
        "imbalance_ns": max_ns - mean_ns,
        "load_balance": np.divide(mean_ns, max_ns, out=np.ones_like(mean_ns), where=max_ns != 0),
    }
    if regions is not None:
        figures["kind"] = pd.Categorical(kinds, ["work", "wait", "undecided"])[tallies["column"]]
    return pd.DataFrame(_where(tallies, regions) | figures, copy=False)


def largest(entries: NDArray[Any], counts: list[str]) -> pd.DataFrame:
    places = {"place": entries["place"], "rank": entries["rank"], "n": entries["ns"]}
    return pd.DataFrame(_where(entries, counts, "count") | places, copy=False)


def count_summary(tallies: NDArray[Any], counts: list[str]) -> pd.DataFrame:
    names = {"sum_ns": "sum_n", "mean_ns": "mean_n", "max_ns": "max_n", "slowest_rank": "largest_rank",
             "load_balance": "balance"}
    as_times = summary(tallies, None, [])
    return pd.DataFrame(_where(tallies, counts, "count") | {new: as_times[old] for old, new in names.items()})


def calls(sites: list[dict[str, Any]]) -> pd.DataFrame:
    exact = {name: pd.array([site[name] for site in sites], dtype="UInt64") for name in ("calls", "bytes")}
    least = {f"least_{name}": pd.array([site.get(f"least_{name}", site[name]) for site in sites], dtype="UInt64")
             for name in exact}
    names = pd.Index([site["region"] for site in sites], name="region")
    return pd.DataFrame(exact | {"waited_for": [site["waited_for"] for site in sites]} | least, index=names)


def region_tree(regions: list[dict[str, Any]], own_ns: NDArray[Any], inclusive_ns: NDArray[Any]) -> pd.DataFrame:
    facts = {name: [region.get(name) for region in regions] for name in ("parent", "kind", "source")}
    names = pd.Index([region["name"] for region in regions], name="region")
    return pd.DataFrame(facts | {"mean_ns": own_ns, "inclusive_mean_ns": inclusive_ns}, index=names)
