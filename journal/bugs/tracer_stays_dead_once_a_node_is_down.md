# No tracer was started again once Slurm had taken a node away

**Found by** A reading of the launcher's code, by a model.

**How it showed** A later launch saved 0 of 30 steps.

**Cause** Each retry asked for as many nodes as the job had at first, and waited for ever.

**Fix** A retry asks `squeue` for their number. `--nodes=1-4` without `--ntasks` was tried first, and crashed the
controller of Slurm 22.05. [A heterogeneous job](dead_node_of_a_heterogeneous_job_kills_the_tracer.md) was mended later.

**Test** `launch/tracer_stays_dead_once_a_node_is_down`.
