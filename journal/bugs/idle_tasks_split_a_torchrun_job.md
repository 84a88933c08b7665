# Idle tasks split a torchrun job

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** One torchrun job with an srun for each host was split into two traces without a step. Release 1.4.0
traces it.

**Cause** A step with as many tasks as the job has agents was taken for the whole job, and different steps parted
launches.

**Fix** Launches are parted by [the host of their master](../launches-of-one-name.md). Steps count only where that is
unknown and spelt in two ways.

**Test** `launch/idle_tasks_split_a_torchrun_job`.
