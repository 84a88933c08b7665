"""What a training job records: its phases, its waits and its steps. Only the thread that called `start` is timed."""

from __future__ import annotations

import atexit
import functools
import gc
import itertools
import sys
import threading
import weakref
from ctypes import c_int64
from typing import Any, Callable

from ._recorder import OK, WAIT, WORK, library
from ._workers import finish_with_worker

CODE = sys._getframe().f_code

LOADING, FORWARD, BACKWARD, OPTIMIZER = "loading data", "forward", "backward", "optimizer"
COLLECTION, SET_UP, OTHER = "garbage collection", "set-up", "other work"
# This is not a region: nothing is timed on the thread.
UNTIMED = ""
NO_REGION = -1
# A program may use torch.distributed without a model, and its whole work must not be called its set-up.
MOST_WAITS_IN_SET_UP = 100


class _Thread(threading.local):
    phase = UNTIMED


thread = _Thread()
_has_started = False
_is_on_device = False
_waits = itertools.count(1)


@functools.lru_cache(None)
def region(name: str, kind: int = WORK) -> int:
    # With tensors on a device, the host only queues work, and blocks wherever it next needs a result. A rank that
    # waits there for another would look slow, so only what the host does by itself has a region.
    if _is_on_device and name not in (LOADING, COLLECTION):
        return NO_REGION
    return int(library.laggard_region(name.encode(), kind))


def wait_region(call: str) -> int:
    if next(_waits) == MOST_WAITS_IN_SET_UP:
        _name_remaining_time(OTHER)
    return region(call if thread.phase is OTHER else f"{call} in {thread.phase}", WAIT)


def run(phase: str, number: int, function: Callable[..., Any], arguments: Any, keywords: Any) -> Any:
    """Calls `function` in that phase, and in the region of that number."""
    outer, thread.phase = thread.phase, phase
    library.laggard_begin_lasting(number)
    try:
        return function(*arguments, **keywords)
    finally:
        thread.phase = outer
        library.laggard_end(number)


def _name_remaining_time(name: str | None) -> None:
    if not steps.are_ours:
        return
    library.laggard_leave_outside()
    if name is not None:
        library.laggard_switch(NO_REGION, region(name), c_int64(0))


def note_training(is_on_device: bool) -> None:
    """A model or an optimizer is about to run, so the set-up is over."""
    global _is_on_device
    if is_on_device and not _is_on_device:
        _is_on_device = True
        region.cache_clear()
    _name_remaining_time(OTHER)


class _Steps:
    """One optimizer's steps are the job's, so that an iteration with several optimizers is still one step."""

    def __init__(self) -> None:
        self.are_ours = False
        self._ended = 0
        # All ranks must end the same steps, so nothing may depend on when an optimizer is freed or its id used again.
        self._leader: weakref.ref[object] | None = None
        self._others: dict[int, weakref.ref[object]] = {}  # Those that have stepped since the leader.

    def note(self, optimizer: object) -> None:
        # An optimizer that steps twice without the leader takes over, since the job may have dropped that one.
        known = (self._leader, self._others.get(id(optimizer)))
        if self._leader is not None and not any(each is not None and each() is optimizer for each in known):
            self._others[id(optimizer)] = weakref.ref(optimizer)
            return
        self._leader = weakref.ref(optimizer)
        self._others.clear()
        # Once the program has ended a step itself, the two counts differ for good.
        if self.are_ours and library.laggard_ended_steps() == self._ended:
            self._ended += 1
            library.laggard_step_within()


steps = _Steps()


def _on_collection(stage: str, facts: dict[str, int]) -> None:
    (library.laggard_begin_lasting if stage == "start" else library.laggard_end)(region(COLLECTION))


def _stop() -> None:
    """The interpreter takes about a second to unload PyTorch, which is not the job's work."""
    _name_remaining_time(None)
    if _on_collection in gc.callbacks:
        gc.callbacks.remove(_on_collection)


def start(rank: int, size: int) -> None:
    global _has_started
    if _has_started:
        return
    _has_started = True
    # Whoever starts the recorder, the program or its MPI, also ends the steps and names the remaining time.
    is_guest = library.laggard_rank() >= 0
    if library.laggard_init(rank, size) != OK:
        return
    finish_with_worker()
    library.laggard_ended_steps.restype = c_int64
    steps.are_ours = not is_guest
    _name_remaining_time(SET_UP)
    thread.phase = OTHER
    gc.callbacks.append(_on_collection)
    atexit.register(_stop)
