"""The build that is under test: the program $LAGGARD, and what lies beside it."""

import os
from pathlib import Path

import pytest

SOURCE = Path(__file__).resolve().parent.parent
LAGGARD = Path(os.environ.get("LAGGARD", SOURCE / "build" / "laggard")).resolve()
BUILD = LAGGARD.parent
# `packages/install-conda torch` makes this.
TORCH = SOURCE / "build-conda" / "torch" / "bin"

SANITIZED = any(b"__asan_init" in library.read_bytes() for library in BUILD.glob("liblaggard.so"))
WHY_UNSANITIZED = "a sanitized library cannot be loaded into an ordinary program"
unsanitized = pytest.mark.skipif(SANITIZED, reason=WHY_UNSANITIZED)

# Only a hung program takes this long, even on two busy cores. Sanitizers make the codec some twenty times slower.
HUNG_SECONDS = 1500 if SANITIZED else 300
