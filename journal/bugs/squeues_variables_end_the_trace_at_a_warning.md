# squeue's variables end the trace at a warning

**Found by** An independent test of `laggard run`, by a model.

**How it showed** If the user has one of squeue's filters in the environment, Slurm's mere warning before the time limit
ends the trace 15 s later, and all later steps are lost. Slurm answers all along.

**Cause** squeue ran with the user's SQUEUE_ variables, which filtered the job out, and its empty answer counted as
silence.

**Fix** It runs without them.

**Test** `launch/squeues_variables_end_the_trace_at_a_warning`, which fails without the fix.
