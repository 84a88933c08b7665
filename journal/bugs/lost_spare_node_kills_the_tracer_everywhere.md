# A dead spare node killed the tracer on all others

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** The tracer lived for 10 s at a time, and `scancel` left 192 of 249 steps.

**Cause** `srun` aborts a whole step if it cannot reach one node, and each retry named all again.

**Fix** A retry first runs a short step in which each node says its name, and then takes only those that did. Its
patience doubles with the pauses, so a slow node is not left out for good. Each retry now uses two of the job's steps.
The first try is unchanged, so the tracer is still away once, for about 6 s.

**Test** `launch/lost_spare_node_kills_the_tracer_everywhere`.
