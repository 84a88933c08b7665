"""Records a Python program's regions and steps, and reads Laggard traces into NumPy arrays and pandas frames.

    laggard.init()
    with laggard.region("advect"):
        ...
    laggard.step()

    trace = laggard.open("run.lag")
    trace[100:200, 17, "advect"]  # Nanoseconds of rank 17, one for each window.
    trace.stragglers()
"""

import importlib
from typing import TYPE_CHECKING

from ._recording import Count, Region, count, finish, init, region, step

__all__ = ["Campaign", "Count", "Error", "Region", "Trace", "count", "finish", "init", "open", "region",
           "step"]

if TYPE_CHECKING:
    from ._campaign import Campaign
    from ._reader import Error
    from ._trace import Trace, open
else:
    _READING = {"Campaign": "._campaign", "Error": "._reader", "Trace": "._trace", "open": "._trace"}

    def __getattr__(name: str) -> object:
        """The reader is loaded on first use, so that a program that only records needs neither NumPy nor pandas."""
        if name not in _READING:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(_READING[name], __name__), name)

    def __dir__() -> "list[str]":
        return [*globals(), *_READING]
