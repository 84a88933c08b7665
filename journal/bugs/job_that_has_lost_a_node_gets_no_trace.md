# A new `run` in a job that had lost a node got no trace

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 0 of 50 steps.

**Cause** The tracer's step waited for as many nodes as the job had at first.

**Fix** If no host has joined after 10 s, [a retry](tracer_stays_dead_once_a_node_is_down.md) takes the nodes that are
left.

**Test** `launch/job_that_has_lost_a_node_gets_no_trace`.
