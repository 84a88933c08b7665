# Slow login splits a launch of hydra

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** One launch of MPICH's mpiexec is split into two traces without a step, if one host's ranks end before
another's start. The program is linked with MPI, as through a library, but its ranks work alone and never call MPI_Init.

**Cause** A program that was only linked with MPI was held to the lives of an MPI's processes.

**Fix** Only a process that has started MPI is.

**Test** `launch/slow_login_splits_a_launch_of_hydra`.
