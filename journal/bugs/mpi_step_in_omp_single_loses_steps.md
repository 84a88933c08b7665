# With the step's collective in `omp single`, ranks ended different steps

**Found by** an independent test of the first round of fixes.

**How it showed** Steps were out of line, and the report said that a rank had finished after step 56 of 60.

**Cause** The end of a step on another thread than the recording one was dropped in silence.

**Fix** The rank turns the run to the clock before it ends any further step. Ending the lost steps later, on the recording thread,
would keep the count but put their time in the wrong ones.

**Test** `tests/bugs/ticks/mpi_step_in_omp_single_loses_steps.py`.
