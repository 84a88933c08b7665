# A cut-off host's rows were saved in the next program's trace

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** Each task of one `srun` ran two programs. The second's trace had 119 steps with one host's times of
the first, as exact values.

**Cause** Rows that a host had kept without knowing their launch were adopted by the step's name alone.

**Fix** Kept rows now say how many launches of the same kind their host had before. Under a name that is one command's,
those counts must agree. Under a name that may repeat, rows that lived beside the launch's come first. Each host gives
its best fit.

**Test** `launch/cut_hosts_rows_go_into_the_next_programs_trace`.
