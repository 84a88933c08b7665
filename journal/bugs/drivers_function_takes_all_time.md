# A driver's function takes all of an installed Python program's time

**Found by** reading [an earlier fix](driver_script_takes_all_time.md).

**How it showed** `run_case` in the user's script called a package's main loop. It got 6.2 s, and the package's `advect` none.

**Cause** The package counts as the program only under the script's top level or its `main`.

**Fix** It is open, and nothing was tried. Its functions could be named under the driver's.

**Test** `tests/bugs/function_names/drivers_function_takes_all_time.py`, which is expected to fail.
