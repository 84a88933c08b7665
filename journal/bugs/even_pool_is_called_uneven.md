# A pool whose threads had equal tasks was told to deal its work out evenly

**Found by** an independent test of `report` on Python programs.

**How it showed** With four equal tasks, 77% of the time was `(idle threads)` if they ran Python's code, 92% if they mostly slept, and
85% if they shared a core. `report` promised a saving for evening them out.

**Cause** A thread without samples was taken to have no work. It can also wait for the interpreter's lock, be blocked, or queue for a core.

**Fix** When the agent finds the main thread asleep in a futex, it looks at four of the others. Only one that sleeps in a futex other than
Python's lock is idle. If none runs and some are blocked, the main thread is off the processor. A team has no idle part if most of its
samples came while it held Python's lock, had more threads blocked than idle, or queued for a quarter of the time that it ran. Its
functions then have all the time. So a pool that is both crowded and uneven gets no such finding. OpenMP's teams are judged as before.
It costs eight small reads for each such peek, and nothing in a program without working threads.

**Test** `tests/bugs/threads/even_pool_is_called_uneven.py`, which failed before, `Evidence.ATeamThatIsHeldUpIsNotIdle`, and `TeamWatch.*`.
