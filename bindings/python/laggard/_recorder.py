"""The recorder's C library, as laggard.h and tool.h describe it. The hooks for PyTorch have a copy of this file."""

import ctypes
import os

WORK, WAIT = 0, 1
AUTO = -1
OK, INVALID = 0, -2
_SONAME = "liblaggard.so.1"


def _load() -> ctypes.PyDLL:
    """A PyDLL keeps the interpreter's lock during a call. Getting that lock back could take milliseconds."""
    try:
        # A process has one recorder, which its MPI calls or its C modules may be using already.
        return ctypes.PyDLL(_SONAME, mode=os.RTLD_NOLOAD)
    except OSError:
        return ctypes.PyDLL(os.path.join(os.path.dirname(__file__), _SONAME))


# No function has argtypes, since checking them would double the time of a call.
library = _load()
