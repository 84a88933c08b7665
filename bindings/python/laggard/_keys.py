"""Turns what users write between brackets into steps, ranks and columns of a trace."""

from __future__ import annotations

import operator
from collections.abc import Sequence
from typing import Any, SupportsIndex, Union

import numpy as np
from numpy.typing import NDArray

from ._reader import Snapshot

Steps = Union[SupportsIndex, str, slice, range, None]
Ranks = Union[SupportsIndex, str, slice, Sequence[int], NDArray[Any], None]
Regions = Union[SupportsIndex, str, slice, Sequence[Union[int, str]], NDArray[Any], None]
Counts = Regions
Group = Union[int, str, None]


def is_single(key: object) -> bool:
    """Whether the key drops its axis, as a plain number does in NumPy."""
    return key is not None and not isinstance(key, slice) and np.ndim(key) == 0  # type: ignore[arg-type]


def steps_of(key: Steps, snapshot: Snapshot) -> range:
    count = snapshot.info["steps"]
    if isinstance(key, str):
        return range(*snapshot.select(steps=key)["steps"])
    if key is None:
        return range(count)
    if isinstance(key, range):
        key = slice(key.start, key.stop, key.step)
    if isinstance(key, slice):
        if key.step not in (None, 1):
            raise IndexError("steps must be consecutive: slice the result to skip some")
        return range(count)[key]
    step = operator.index(key)
    if not -count <= step < count:
        raise IndexError(f"there is no step {step}: the trace has {count}")
    return range(step % count, step % count + 1)


def _pick(key: Any, count: int, noun: str) -> NDArray[np.int64]:
    if not (key is None or isinstance(key, slice) or is_single(key)):
        key = np.asarray(key) if len(key) else slice(0)
    try:
        picked: NDArray[np.int64] = np.arange(count)[slice(None) if key is None else key]
    except IndexError as error:
        raise IndexError(f"the trace has {count} {noun}: {error}") from None
    if picked.ndim > 1:
        raise IndexError(f"{noun} take a number, a slice or a flat list")
    return np.atleast_1d(picked)


def ranks_of(key: Ranks, snapshot: Snapshot) -> NDArray[np.int64]:
    return _pick(snapshot.select(ranks=key)["ranks"] if isinstance(key, str) else key, snapshot.info["ranks"], "ranks")


def group_of(key: Group, names: list[str]) -> int | None:
    if isinstance(key, str) and key not in names:
        raise KeyError(f"the trace has no group {key!r}: its groups are {names}")
    return None if key is None else names.index(key) if isinstance(key, str) else range(len(names))[key]


def columns_of(key: Any, names: list[str], noun: str = "region") -> NDArray[np.int64]:
    def column(item: Any) -> Any:
        if isinstance(item, str) and item not in names:
            raise KeyError(f"the trace has no {noun} {item!r}")
        return names.index(item) if isinstance(item, str) else item

    several = not (key is None or isinstance(key, slice) or is_single(key))
    return _pick([column(item) for item in key] if several else column(key), len(names), f"{noun}s")
