# An installed Python program has all its time in the script that starts it

**Found by** an independent test of the MPI library.

**How it showed** 4 s in `advect` were saved as `model`, the console script.

**Cause** Time in installed packages goes to the innermost function that is the program's own, and the script's few lines passed for that.

**Fix** The top level of a script in a `bin` folder, with no `.py`, is not the program's own. The innermost function then has the time, as with
`python -m`. That may be one of a package that the program calls.

**Test** `tests/bugs/function_names/console_script_takes_all_time.py`, which failed before.
