# MPI waits push out own regions

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** Of 1,000 regions, 18 lost their lists because MPI's waits took the total past 1,024.

**Cause** A block folded by time alone.

**Fix** If all of the program's regions fit, the smallest of MPI's waits are folded instead. A block still has 1,024 columns, so those waits lose their names, and a program with 1,023 or 1,024 regions still loses some.

**Test** `tests/bugs/function_names/mpi_waits_push_out_own_regions.py`.
