# Two programs whose files had one name were one group

**Found by** An independent test of the clients.

**How it showed** In `mpirun ocean/model : ice/model`, the ocean's ranks were called overloaded.

**Cause** The recorder noted only the program's name.

**Fix** It adds a digest of the file's first 4 KB, which holds its sizes and its build's identity. The path would not do,
since hosts may each have a copy. Programs under `/usr` have no digest, or hosts with different builds of Python would no
longer be compared. Python has [that of its script](two_python_scripts_are_one_group.md). One file under two names is still two groups, as a program may act by its name.

**Test** `tests/bugs/launch/programs_of_one_name_are_one_group.py`, which failed before.
