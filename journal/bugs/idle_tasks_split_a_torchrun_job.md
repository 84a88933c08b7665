# Idle tasks split a torchrun job

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** One torchrun job with an srun for each host is split into two traces without a step. Release 1.4.0 traces it.

**Cause** By reading: a step with as many tasks as the job has agents is taken for the whole job, and different steps part launches.

**Fix** Not mended yet.

**Test** `launch/idle_tasks_split_a_torchrun_job`.
