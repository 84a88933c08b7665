# An installed Python program had all its time in the user's driver script

**Found by** an independent test of [the fix for console scripts](console_script_takes_all_time.md).

**How it showed** With a `driver.py` that only called `ocean.simulate()`, 6 s in `advect` were the driver's.

**Cause** Time in installed packages goes to the innermost function that is the program's own, and the driver's was the only one.

**Fix** Under a script's top level or its `main`, the outermost package with a file on the stack that mentions MPI is the program, and
its innermost function has the time. That depends on the stack alone, so all ranks agree. Samples inside MPI calls would prove which
package makes them, but the slowest rank has none. A driver's function of another name keeps the time, which is true but says little.
Drivers that use `runpy` or `exec`, or start `mpirun`, were already right.

**Test** `tests/bugs/function_names/driver_script_takes_all_time.py`, which failed before.
