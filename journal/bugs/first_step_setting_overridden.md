# The MPI library turned a program's first steps into ticks

**Found by** An independent test of the libraries.

**How it showed** After a set-up of 5 s, 20 steps were ticks, though the program had asked for 600 s, or had named a
Kokkos region for its steps (`kokkos_step_lost_after_mpi_init`).

**Cause** The library set `first_step_seconds` to 3 over the program's own choice, unless a collective ended steps.

**Fix** The 3 s are now only a default, below `laggard_set` and the variable. They do not apply if the user names any
end of steps, or the program calls `laggard_step`.

**Test** `first_step_setting_overridden.py`, also with `ASK=0`, and `kokkos_step_lost_after_mpi_init.py`.
