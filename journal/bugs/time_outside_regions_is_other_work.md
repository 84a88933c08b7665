# With the MPI library linked, the time outside a program's regions was `other work`

**Found by** an independent test of the MPI library.

**How it showed** A program made its MPI calls inside its own regions. 83% of a rank was `other work`, and the report blamed that.

**Cause** Such a call ends no stretch, so the time outside stayed in the meter that small stretches share. Samples name that one, but a program
with regions is not sampled.

**Fix** There that meter is named after the outermost function of the process's first call path, which is mostly `main` and surely holds it. A process
that has no path yet takes one at its first call in a region, which costs one copy of its stack. Finer names would need a meter for each path inside
the regions, whose time the library cannot tell from theirs. They would use up the meters that waits need.

**Test** `tests/bugs/function_names/time_outside_regions_is_other_work.py`, which failed before.
