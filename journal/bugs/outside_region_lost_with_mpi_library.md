# laggard_outside held only until the first MPI call

**Found by** an independent test of the recorder and its MPI library.

**How it showed** A wait of 1.0 s became `other work`, in a program that was linked with the MPI library.

**Cause** Each MPI call made one of its meters the outside region.

**Fix** Once the program has chosen that region, it stays, and the MPI library treats it as any other of the program's own.

**Test** `tests/bugs/in_process/outside_region_lost_with_mpi_library.py`.
