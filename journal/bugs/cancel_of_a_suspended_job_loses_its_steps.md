# A suspended job that is cancelled or requeued loses its open block, and leaves no trace

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** After `scontrol suspend` and `scancel` there was no trace and no word, and `close` on the folders gave
0 of 30 steps, 5 times of 5. `scontrol requeue` leaves no trace either. Resuming the job first loses nothing.
docs/running.md promises every whole step for `scancel` and preemption.

**Cause** Slurm ends a suspended job with SIGKILL alone. Its only warning is the SIGTSTP that comes 2 s before the stop,
on which nothing is saved or kept. The rows stay in the nodes' rings, which nobody reads.

**Fix** In a batch job the hosts catch SIGTSTP, and for 3 s have the root save every whole step. `close` on the stores' folders then has them all.
The agents catch it too, and send their rows at once: waiting for their beat lost up to three steps in two of three runs.
Writing the trace itself was rejected: gang scheduling suspends a job every 30 s, and the file may have a gigabyte.

**Cost** Each suspension ends a block early.

**Test** `launch/cancel_of_a_suspended_job_loses_its_steps`.
