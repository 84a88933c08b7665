# Threads that last one step made the tracer take over 1% of a core

**Found by** measurements of [the fix that names their work](short_lived_threads_are_called_sleep.md).

**How it showed** Two ranks that start two threads in each step cost the tracer up to 4.6% of a core on a busy machine.

**Cause** Such threads were sampled as often as lasting ones. But each of their samples needs a sampler of its own. Opening and closing those was 40% of the
agent's time, mostly spent waiting for the thread's core to answer. The agent also woke 43 times a second, whether a sample was due or not.

**Fix** It wakes when one is due. The samples get half as frequent after 5 s, and a quarter after 15 s. The stated errors follow the number of samples.

The naming thread went from 0.95% of a core and 60 wake-ups a second to 0.34% and 12, in one run each on a busy machine.
In three alternating runs on a quiet host, all of the tracer took 0.78 to 0.93%, and that of release 1.4.0 took 1.60 to 1.73%. So there is little slack. A run's first 15 s still cost over 1%.

**Cost** In a long run, such functions' errors are about twice as wide: 5.8 s against 3.3 in a run of 38 s.

In three runs each in turn on an AMD EPYC, the tracer took 0.95 to 1.04% of a core, and release 1.4.0 took 1.76 to 2.06%. So the limit has no slack there.
On four cores of a busy Xeon, three later runs took 0.71 to 0.85%, and one of release 1.4.0 took 1.29%.

**Test** `bench/recorder/limits.py`, which fails above 1%.
