"""Records regions, steps and counts. Without `laggard run` every call does nothing.

Only the thread that started the recording is timed. Other threads may make the same calls, which then do nothing.
"""

from __future__ import annotations

import functools
import inspect
import operator
from ctypes import c_int, c_int64
from typing import Any, Callable, Iterable, TypeVar, cast

from ._recorder import AUTO, INVALID, OK, WAIT, WORK, library
from ._workers import finish_with_worker

_Function = TypeVar("_Function", bound=Callable[..., Any])

# More than a process can have regions and counts, so that only names past those limits are looked up again.
_KEPT_NAMES = 2048
_LONGEST_NAME_BYTES = 255
_EVERYONE = -1

_begin, _end = library.laggard_begin_lasting, library.laggard_end


def _encoded(name: str) -> bytes:
    if not isinstance(name, str):
        raise TypeError(f"a name must be a str, not {type(name).__name__}")
    encoded = name.encode(errors="surrogateescape")
    if not 0 < len(encoded) <= _LONGEST_NAME_BYTES or b"\0" in encoded:
        raise ValueError(f"a name must have 1 to {_LONGEST_NAME_BYTES} bytes and no null character: {name!r}")
    return encoded


def _integer(number: int, bits: int = 64) -> c_int64:
    """Without this check, ctypes would silently drop the high bits."""
    if operator.index(number).bit_length() >= bits:
        raise OverflowError(f"{number} does not fit in {bits} bits")
    return c_int64(number)


def init(rank: int | None = None, size: int | None = None, **settings: str | int) -> bool:
    """Starts recording on this thread, and returns whether the process is traced. A second call changes nothing.

    By default the rank and size come from the launcher. `settings` are those of laggard_set, such as group="ocean".
    """
    if (rank is None) != (size is None):
        raise TypeError("give both the rank and the size, or neither")
    if rank is None or size is None:
        rank = size = AUTO
    elif not 0 <= rank < size:
        raise ValueError(f"the rank must be from 0 to {size - 1}, not {rank}")
    for name, value in settings.items():
        if library.laggard_set(_encoded(name), str(value).encode()) == INVALID:
            raise ValueError(f"{name}={value!r} is not a setting that the recorder can take now")
    if library.laggard_init(_integer(rank, 32).value, _integer(size, 32).value) != OK:
        return False
    finish_with_worker()
    return True


class Region:
    """A named part of the code. It times a `with` block, or each call of a function that it decorates."""

    __slots__ = ("_name", "_wait", "_number")

    def __init__(self, name: str, wait: bool = False) -> None:
        self._name, self._wait = name, wait
        self._number: int = library.laggard_region(_encoded(name), WAIT if wait else WORK)

    def __reduce__(self) -> tuple[type[Region], tuple[str, bool]]:
        """In another process the same name may have another number."""
        return Region, (self._name, self._wait)

    def __enter__(self) -> None:
        _begin(self._number)

    def __exit__(self, kind: object, error: object, traceback: object) -> None:
        _end(self._number)

    def __call__(self, function: _Function) -> _Function:
        if (inspect.isgeneratorfunction(function) or inspect.iscoroutinefunction(function)
                or inspect.isasyncgenfunction(function)):
            raise TypeError("calling a generator or a coroutine runs none of its code, so use `with` inside it")
        number = self._number

        @functools.wraps(function)
        def timed(*arguments: Any, **keywords: Any) -> Any:
            _begin(number)
            try:
                return function(*arguments, **keywords)
            finally:
                _end(number)

        return cast(_Function, timed)

    def add(self, ns: int) -> None:
        """Adds a time that was measured elsewhere to this step."""
        library.laggard_add(self._number, _integer(ns))

    def set_neighbours(self, ranks: Iterable[int] | None) -> None:
        """From this step on, this wait is for those ranks. None stands for all."""
        numbers = [_integer(rank, 32).value for rank in ranks] if ranks is not None else []
        library.laggard_neighbours(self._number, (c_int * len(numbers))(*numbers),
                                   _EVERYONE if ranks is None else len(numbers))


class Count:
    """A number of things, such as cells or tokens, that the process has or does in each step."""

    __slots__ = ("_name", "_number")

    def __init__(self, name: str) -> None:
        self._name = name
        self._number: int = library.laggard_count(_encoded(name))

    def __reduce__(self) -> tuple[type[Count], tuple[str]]:
        return Count, (self._name,)

    def set(self, n: int) -> None:
        """For what the process has: this step and each later one count `n`."""
        library.laggard_count_set(self._number, _integer(n))

    def add(self, n: int = 1) -> None:
        """For what it does: adds `n` to this step alone."""
        library.laggard_count_add(self._number, _integer(n))


@functools.lru_cache(_KEPT_NAMES)
def region(name: str, *, wait: bool = False) -> Region:
    """The region of that name. Say `wait=True` if it may wait for other processes, since only work is blamed."""
    return Region(name, wait)


@functools.lru_cache(_KEPT_NAMES)
def count(name: str) -> Count:
    """The count of that name."""
    return Count(name)


def step(label: int | None = None) -> None:
    """Ends the step. Open regions go on into the next. `label` is your own number for the step that ends."""
    if label is not None:
        library.laggard_label(_integer(label))
    library.laggard_step()


def finish() -> None:
    """Stops recording, as an exit with status 0 does."""
    library.laggard_finish()
