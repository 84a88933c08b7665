# After laggard_set("clock", "monotonic"), samples were not placed

**Found by** a reading of the code, and then shown by an independent test of the recorder and its MPI library.

**How it showed** About half of two functions' time went to `main`.

**Cause** The MPI library read only the variable, so the agent took nanoseconds for cycles.

**Fix** The library asks the recorder which clock it has or will have.

**Test** `tests/bugs/function_names/clock_setting_loses_names.py`.
