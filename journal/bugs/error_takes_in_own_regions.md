# A function's error takes in the program's own regions

**Found by** reading the README's known issues against their tests.

**How it showed** With `--mpi`, `main` took microseconds beside a region of 3 s, and had an error of 3.2 s.

**Cause** A stretch's meter counts all the time between two MPI calls, also that in the program's own regions. Such a program is not sampled, so all of it is unexplained.

**Fix** It is open. Only the rows have the time outside those regions, and the naming does not see them. To state no error would hide that a function has the time of all that it calls.

**Test** `tests/bugs/function_names/error_takes_in_own_regions.py`, which is expected to fail.
