"""Calls the C++ reader through the interface in reader.cc."""

from __future__ import annotations

import ctypes
import json
import weakref
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

ENTRY = np.dtype(
    {"names": ["first_step", "ns", "steps", "rank", "column", "place"], "formats": "i8 i8 i4 i4 i2 i2".split()},
    align=True,
)
EPISODE_FIGURES = "excess_ns worst_rank ns usual_ns elsewhere_ns all_ranks_excess_ns label end_unix_ms period".split()
EPISODE_MARKS = ["exact", "ongoing", "may_be_tracer"]
STRAGGLER = np.dtype(
    [(name, "i8") for name in ["episode", "rank", "first_step", "steps", "column", *EPISODE_FIGURES, *EPISODE_MARKS]]
)
TALLY = np.dtype(
    {
        "names": ["first_step", "steps", "sum_ns", "mean_ns", "max_ns", "slowest_rank", "column", "sum_rest_ns"],
        "formats": "i8 i8 f8 f8 f8 f8 i8 i8".split(),
    }
)
WINDOW = np.dtype(
    {
        "names": "first_step steps label end_unix_ms begin_ns wall_ns region_ppm step_ppm block".split()
        + "saved step_lists work_steps by_clock".split(),
        "formats": "i8 i8 i8 i8 i8 i8 i4 i4 i4 ? ? ? ?".split(),
    },
    align=True,
)

_library = ctypes.CDLL(str(Path(__file__).with_name("libreader.so")))
_ANALYST = bytes(Path(__file__).absolute().with_name("laggard-analyst"))


class Error(Exception):
    """A trace cannot be read: it is missing or damaged, or its stores do not answer."""


class _SelectionError(Error, IndexError):
    """Text names steps or ranks that the trace lacks, or none at all."""


class _Answer(ctypes.Structure):
    _fields_ = [("bytes", ctypes.c_void_p), ("size", ctypes.c_size_t), ("failed", ctypes.c_bool)]


class Selection(ctypes.Structure):
    _fields_ = [
        ("first_step", ctypes.c_uint64),
        ("steps", ctypes.c_uint64),
        ("ranks", ctypes.c_void_p),
        ("rank_count", ctypes.c_size_t),
        ("columns", ctypes.c_void_p),
        ("column_count", ctypes.c_size_t),
        ("group", ctypes.c_int64),
        ("grid", ctypes.c_char_p),
    ]

    def __init__(self, steps: range, ranks: NDArray[Any], columns: NDArray[Any], group: int | None, grid: str) -> None:
        """The ranks must rise, and all numbers must lie within the trace."""
        self._arrays = ranks, columns = ranks.astype(np.uint32), columns.astype(np.uint32)
        super().__init__(steps.start, len(steps), ranks.ctypes.data, ranks.size, columns.ctypes.data, columns.size)
        self.group = -1 if group is None else group
        self.grid = grid.encode()


def _call(name: str, *arguments: object) -> Any:
    """Returns the answer's own memory, which is freed when nothing refers to it any more."""
    function = _library[f"laggard_reader_{name}"]
    function.restype = ctypes.POINTER(_Answer)
    answer = function(*arguments)
    memory = (ctypes.c_char * answer.contents.size).from_address(answer.contents.bytes)
    weakref.finalize(memory, _library.laggard_reader_free, answer).atexit = False
    if answer.contents.failed:
        raise Error(memory.raw.decode(errors="backslashreplace"))
    return memory


class _Handle(ctypes.c_void_p):
    """One of the reader's traces, which is closed when nothing refers to it any more."""

    def __init__(self, opener: str, *arguments: object) -> None:
        super().__init__()
        _call(opener, *arguments, ctypes.byref(self))
        weakref.finalize(self, _library.laggard_reader_close, ctypes.c_void_p(self.value)).atexit = False


class Snapshot:
    """A trace as it was at one moment."""

    def __init__(self, opener: str, *arguments: object, grid: str) -> None:
        self.grid = grid
        self._handle = _Handle(opener, *arguments)
        self.info: dict[str, Any] = self.json("info")
        self.regions: list[str] = [region["name"] for region in self.info["regions"]]
        self.counts: list[str] = self.info["counts"]
        self.groups: dict[str, NDArray[np.int64]] = {
            group["name"]: np.concatenate([np.arange(run["count"]) + run["first"] for run in group["ranks"]])
            for group in self.info["groups"]
        }

    def newer(self) -> Snapshot:
        return Snapshot("reopen", self._handle, grid=self.grid)

    def select(self, steps: str = "", ranks: str = "") -> Any:
        """Reads them as the command line does."""
        texts = [text.replace("\0", "?").encode() for text in (steps, ranks, self.grid)]
        try:
            return json.loads(_call("select", self._handle, *texts).raw)
        except Error as error:
            raise _SelectionError(*error.args) from None

    def ask(self, question: str, selection: Selection | None) -> Any:
        return _call("ask", self._handle, question.encode(), selection and ctypes.byref(selection))

    def analyse(self, question: str, selection: Selection) -> Any:
        return _call("analyse", self._handle, _ANALYST, question.encode(), ctypes.byref(selection))

    def json(self, question: str, selection: Selection | None = None) -> Any:
        return json.loads(self.ask(question, selection).raw)

    def hosts(self) -> list[str]:
        hosts = self.json("hosts")
        return [hosts["names"][host] for host in hosts["of_rank"]]

    def values(self, selection: Selection, errors: bool, each_step: bool, of_counts: bool) -> NDArray[np.float64]:
        """The times or counts by window or step, rank and column, or else their errors."""
        handle = _Handle("by_step", self._handle, ctypes.byref(selection)) if each_step else self._handle
        planes = int(_call("ask", handle, b"window_count", ctypes.byref(selection)).raw)
        ns = np.empty((planes, selection.rank_count, selection.column_count))
        _call("counts" if of_counts else "values", handle, ctypes.byref(selection), ctypes.c_size_t(ns.size),
              ctypes.c_void_p(ns.ctypes.data), ctypes.c_bool(errors))
        return ns


def ask_campaign(jobs: list[Snapshot], names: list[bytes], steps: str, report: bool) -> Any:
    """Their report, or else each one's first selected step and the number of them."""
    handles = (ctypes.c_void_p * len(jobs))(*(job._handle.value for job in jobs))
    return json.loads(_call("campaign", handles, (ctypes.c_char_p * len(jobs))(*names), ctypes.c_size_t(len(jobs)),
                            steps.replace("\0", "?").encode(), _ANALYST if report else None).raw)
