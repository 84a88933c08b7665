# `mpiexec -genv NAME=VALUE -hosts ...` got no trace

**Found by** An independent test of `laggard run`.

**How it showed** `run` said that the program had recorded nothing.

**Cause** `-genv` and `-env` were always given two values, so `-hosts` was taken for the second.

**Fix** A first value with `=` is the only one.

**Test** `genv_with_equals_gets_no_trace.py`, which failed before.
