# The MPI library alone kept a program with the recorder of 1.4.0 from starting

**Found by** an independent test of the fixes, by a model.

**How it showed** With only `liblaggard_mpi.so` preloaded, as for roles that are started by hand, the program ended with status 127.

**Cause** The program's own search path then supplies the recorder, and the MPI library needed three calls that are newer.

**Fix** It refers to those weakly, and does without them. A recorder of 1.3 lacks more, and no agent reads its ring.

**Test** `tests/bugs/upgrades/mpi_library_alone_stops_an_earlier_program.py`.
