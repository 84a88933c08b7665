# Open regions, last steps and threads

Three rules had two reasonable answers each. None is a matter of speed.

**A region that is open at the end of a step** is either a forgotten end or a region around the main
loop, and the recorder cannot tell which. Keeping it open makes every later step wrong in the first
case. Closing it loses time in the second. So the caller says: `laggard_begin` is closed and counted,
and `laggard_begin_lasting` is not. C++ scopes and Kokkos regions are lasting. Steps that come from
an MPI call close nothing, because they fall inside regions that are rightly open.

**Time after the last end of a step.** Dropping it loses a final output phase, the last step of a
program that marks steps at the top of its loop, and all of a program that marks none. Always keeping
it gives 101 steps for a loop of 100. It becomes a step only if a region was begun or a time added.

**Threads.** A sum over threads is no longer time on the critical path, and a maximum needs atomics
in every call. One thread's time is what the next collective waits for, provided that it joins the
others first. The cost is that imbalance between the threads of one process is not shown.

**Two switches stay off.** `sum_steps` makes k steps one row, for a k-th of the rows. But ranks that are slow in turn look equal in a sum,
and the clock already takes over where steps are too short. `patient` drops no row, because the caller waits for room. A replay needs that, and a real
program must never wait for us.
