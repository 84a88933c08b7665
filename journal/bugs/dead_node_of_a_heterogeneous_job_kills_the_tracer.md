# A dead node of a heterogeneous job killed each new tracer

**Found by** A reading of the launcher's code, by a model.

**How it showed** A tracer that was started again lived for 10 s at a time, and `scancel` lost the steps since.

**Cause** Only a plain job's retries [left out dead nodes](lost_spare_node_kills_the_tracer_everywhere.md).

**Fix** A retry asks each component's nodes by themselves, and a plain job is one of one component. `squeue --jobs 1+1`
lists all components in Slurm 22.05, so the number of nodes is picked from its lines.

**Test** `launch/dead_node_of_a_heterogeneous_job_kills_the_tracer`.
