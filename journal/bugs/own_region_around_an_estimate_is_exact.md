# An own region around an estimate is called exact

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** Time was taken from the program's region `solve` for `MPI on other threads in solve`, which had an
error of 28 ms, and in another run of 938 ms. `solve` had no `sampling_error_ns`, so its lists had no `error_ns`. An
empty `other work` had the error instead.

**Cause** `note_wait_behind` (`src/paths/watched_waits.cc`) notes the error for a `Name` of the own region that is never
admitted. `Names::restate_errors` then adds it to `other work`.

**Fix** The translator gives an own region the error of the wait that is taken from it.

**Test** `tests/bugs/threads/own_region_around_an_estimate_is_exact.py`.
