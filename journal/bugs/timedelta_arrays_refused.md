# Arrays of `timedelta64` in any unit but nanoseconds are refused

**Found by.** An independent test of values, from input to reader.

**How it showed.** `replay` said that the values were not integers.

**Cause.** Only the type `m8[ns]` was known.

**Fix.** The type's own unit is used.

**Test.** `test_replay.py::test_timedeltas_bring_their_unit`.
