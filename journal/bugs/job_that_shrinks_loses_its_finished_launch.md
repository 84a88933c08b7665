# A job that shrinks right after a launch loses that launch's open block

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A script ran `srun` on three nodes and then `scontrol update NumNodes=1`, which is the recipe in
Slurm's FAQ. All 50 steps of the finished launch became a gap, 5 times of 5, and no rows were kept of the dropped nodes.
Of 200 steps the last 8 were lost, also with 0.3 s between the two commands, but not with 1 s. Dropping one node of
three cost one step. docs/cluster.md says that a host whose ranks have ended may leave, and that under `run` "you need
do nothing".

**Cause** Slurm kills the tracer on the dropped nodes with SIGKILL. `srun` returns before their rows are saved, and they
are sealed only 5 s later. Two stores go too, so what the surviving aggregator holds is not saved either.

**Fix** The tracer's library is loaded into every program of the script, and so into `scontrol`. If that changes the nodes of its own job, it first waits 10 s,
by when the manual lets a host go whose ranks have ended.

| Other option | Why not |
|---|---|
| Ranks wait at their end until their rows are saved | It delays every launch, and a rank that finishes early would wait for a seal |
| Hold every `srun`'s exit until its launch is saved | A script of many short launches would pay for each, and `srun` does not know which launch was its own |
| Ask the host's supervisor whether all launches are saved | A script under `salloc` has no supervisor on its host, and a short launch on other hosts is not known there yet |

A job that is shrunk from outside gives no such chance. Those nodes are lost hosts, and take the rows that they had not sent.

**Test** `launch/job_that_shrinks_loses_its_finished_launch`.
