# A slow login splits a launch of Hydra

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** A program that is linked with MPICH never called `MPI_Init`. One host's rank ended before the other
host's login did. `run` wrote two traces without a step. Release 1.4.0 saves all 20 in one.

**Cause** `note_start_under_hydra` takes a loaded MPI library for proof that the ranks wait for each other.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/slow_login_splits_a_launch_of_hydra.py`, which is expected to fail.
