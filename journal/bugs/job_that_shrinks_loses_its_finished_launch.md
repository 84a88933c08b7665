# A job that shrinks right after a launch loses that launch's open block

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A script ran `srun` on three nodes and then `scontrol update NumNodes=1`, which is the recipe in
Slurm's FAQ. All 50 steps of the finished launch became a gap, 5 times of 5, and no rows were kept of the dropped nodes.
Of 200 steps the last 8 were lost, also with 0.3 s between the two commands, but not with 1 s. Dropping one node of
three cost one step. docs/cluster.md says that a host whose ranks have ended may leave, and that under `run` "you need
do nothing".

**Cause** Slurm kills the tracer on the dropped nodes with SIGKILL. `srun` returns before their rows are saved, and they
are sealed only 5 s later. Two stores go too, so what the surviving aggregator holds is not saved either.

**Still open** The tracer gets no warning, and the kill can come milliseconds after the last rank's exit. Only the ranks could hold `srun` back, by
waiting at their end until their rows are saved. That would delay every launch, and a rank that finishes early would have to wait for a seal. It was not built.
A script can wait for the trace first.

**Test** `launch/job_that_shrinks_loses_its_finished_launch`, which is expected to fail.
