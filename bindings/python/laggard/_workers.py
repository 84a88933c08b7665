"""Lets a worker of `multiprocessing` finish. The hooks for PyTorch have a copy of this file.

The recorder finishes in a handler of `exit`, which such a worker may never call: a forked one leaves by `os._exit`, and
leaving a `with Pool()` block sends each of its workers SIGTERM.
"""

from __future__ import annotations

import ctypes
import functools
import os
import pickle
import sys
from types import FrameType
from typing import Any

from ._recorder import library

_is_watching = False


def _is_of(frame: FrameType, module: str) -> bool:
    return str(frame.f_globals.get("__name__")).startswith(module)


def _exit(status: int) -> None:
    # The program's own call may be a watchdog's, which ends a hang.
    if status == 0 and _is_of(sys._getframe(1), "multiprocessing."):
        library.laggard_finish()
    library._exit(status)  # Unlike the C library's, it notes the status.


def _finish_if_ended_between_tasks(tasks: Any, results: Any, is_between_tasks: bool) -> None:
    """`tasks` and `results` are a pool's two queues, of which this worker has its own copies."""
    # Python runs a handler of its own only between two instructions, which a blocked worker may never reach.
    handler = ctypes.PyDLL(os.path.join(os.path.dirname(__file__), "libtermination.so"))
    finish_if_terminated = functools.partial(handler.laggard_finish_if_terminated, library.laggard_finish)
    receive, send = tasks._reader.recv_bytes, results._writer.send_bytes

    def receive_task() -> Any:
        task = receive()
        finish_if_terminated(task == pickle.dumps(None))  # That is the word to leave.
        return task

    def send_result(result: bytes) -> None:
        finish_if_terminated(True)
        send(result)

    tasks._reader.recv_bytes, results._writer.send_bytes = receive_task, send_result
    finish_if_terminated(is_between_tasks)


def finish_with_worker() -> None:
    """Call it once the process has begun to record. It does nothing in a process that is no worker."""
    global _is_watching
    processes = sys.modules.get("multiprocessing.process")
    if _is_watching or processes is None or processes.parent_process() is None:
        return
    _is_watching = True
    os._exit = _exit  # type: ignore[assignment]
    frame: FrameType | None = sys._getframe()
    while frame is not None and not (frame.f_code.co_name == "worker" and _is_of(frame, "multiprocessing.pool")):
        frame = frame.f_back
    if frame is not None:
        names = frame.f_locals
        _finish_if_ended_between_tasks(names["inqueue"], names["outqueue"], is_between_tasks="task" not in names)
