# MPI_Pcontrol ended steps although LAGGARD_KOKKOS_STEP named them

**Found by** an independent test of the first round of fixes.

**How it showed** 30 steps were saved as 90, with a false "Periodic work".

**Cause** `MPI_Pcontrol` was the default whatever else ended steps.

**Fix** It is not if that variable is set.

**Test** `tests/bugs/ticks/pcontrol_doubles_kokkos_steps.py`.
