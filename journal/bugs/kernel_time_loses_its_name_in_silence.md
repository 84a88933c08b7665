# For an ordinary user, time in the kernel lost its name, and nothing said why

**Found by** an independent test of the MPI library.

**How it showed** A function that reads files had 0.1 of its 3 s, and the report blamed `main`.

**Cause** At the usual `perf_event_paranoid` of 2 the sampler leaves the kernel out, and told nobody.

**Fix** Where such a stretch lacks far more samples than sleep or chance explains, the function around it is marked, and `run` and
`report` name the setting. The names themselves need the privilege.

**On a busy host** the script then failed in 5 runs of 8, on two cores beside two busy loops. That looked like an unsteady test, but the
answer was wrong: `compute` had 7.2 s, of which half was in `read`, and nothing was said. The first guess was that queueing for a core
passed for sleep. The evidence showed no sleep at all. A busy host is sampled so seldom that 28 samples were due in 7 s, and 13 came.
Chance explains a lack of 17 at three standard errors, so no test of the samples alone could tell.

The kernel counts each thread's time in the kernel by itself, with hundreds of ticks in those seconds. The agent now reads that count, ever
more seldom. Once it passes all of the thread's time in MPI's calls, by 0.3 s and by 5% of its running, a lack of one standard error marks
the stretch. The script passed 12 runs of 12 beside two loops, and 8 of 8 beside four.

**Test** `tests/bugs/function_names/kernel_time_loses_its_name_in_silence.py`, which failed before. `KernelTime` in `paths_test` has
the samples of a run that failed.
