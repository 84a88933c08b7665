# A suspended job of MPICH loses its last second of steps

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** Ranks that MPICH's mpiexec had started went on for 2 s after the SIGTSTP of a suspension. After a
cancel, close lacked 11 to 64 of those 100 steps in all 6 trials, and more than half a second of them in 4. With srun or
Open MPI it lacked none. It is no regression: the whole open block was lost before.

**Cause** Such ranks have sessions of their own, so SIGTSTP does not stop them. An agent hurries only once, at the
signal, and then waits for its beat, and the root is asked to save only with each probe. This comes from reading the
code. The very last step before SIGSTOP cannot be saved, so the manual promises too much.

**Fix** For 3 s after the signal, an agent sends at every look, and asks that all its steps be saved. The last look before the stop cannot be saved in any case.

**Test** `launch/suspended_ranks_of_mpich_lose_their_last_steps`, which now lacks 3 steps of 20 ms.
