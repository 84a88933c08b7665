# Switching profiling off and on in a helper thread lost the program's steps

**Found by** an independent test of the new booking.

**How it showed** 12 steps became 162 ticks.

**Cause** [An earlier fix](mpi_step_in_omp_single_loses_steps.md) took any `MPI_Pcontrol` on another thread for a lost step.

**Fix** It first asks whether the call only switches.

**Test** `tests/bugs/ticks/pcontrol_off_on_in_a_thread_ends_steps.py`.
