# Python's `stragglers()` had numbers under `exact`, and lacked three columns

**Found by** An independent test of the readers.

**How it showed** pandas took `frame.loc[frame.exact]` for row numbers, and gave one episode again and again. `period`, `ongoing` and `may_be_tracer` were missing.

**Cause** Every field came as an integer, and those three were not passed on.

**Fix** They are, and the marks are booleans.

**Test** `tests/bugs/readers/python_stragglers_exact_is_a_number.py`, which fails without the fix.
