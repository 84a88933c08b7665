# Time that cannot be classified is undecided

**Problem.** Every nanosecond had to be work or waiting. But some pairs of programs make the same calls, and one waits where the other works. Each fix of such a case was a guess, and two were undone because
they broke the other program of the pair. Seven open bugs were of this kind.

**Rule.** Such time gets a region that is neither. What can be decided still is, so each case uses the narrowest evidence that we found. [The manual](../docs/mpi-and-kokkos.md#undecided-time) lists the regions.

## The cases

| Case | Options | Chosen, and what came |
|---|---|---|
| [I/O and messages in one call](bugs/output_beside_a_message_is_a_wait.md) | Asking MPI about each request first would change what other tools see | The call has a meter of its own kind. 0.37 s of 0.37 are undecided |
| [A rest that outlasts a tick's wait](bugs/long_sleep_after_polls_is_a_wait_in_ticks.md) | Calling every long rest undecided would lose those that steps book rightly | The process shows its open rest, and only rows that leave before its end are undecided. That was 3.0 s of 8, and 14.7 s of 24 |
| [Blocking between polls](bugs/blocking_between_polls_is_work.md) | Wrapping `read` costs every program. The kernel's switches do not say what a thread sleeps in | A peek reads the system call, and for a read whether it is of a file. 1.3 s of 1.5 |
| [A spin that loses its core](bugs/lost_core_between_polls_is_wait.md) | See below | The record of switches decides, and without one the scheduler's counts bound it |
| [Spinning beside another thread's wait](bugs/spin_in_omp_single_is_work_beside_overlap.md) | A share of each slot of time would break the search for the sleep that an answer ends. Asking OpenMP whether a thread is in a team has side effects in some run-times | Each sample is waiting if that is sure, and else undecided |
| [Waits whose marks are gone](bugs/paused_agent_turns_waits_into_work.md) | Calling the whole outage undecided would lose the regions that never wait | Only regions in which a wait has ended. `solve` kept 3.99 s of 4 |
| [Another tool's report](bugs/finalize_callbacks_behind_a_tool_are_dropped.md) | Timing it always would give every user of Darshan one more step | Only before callbacks of the program's own |

## The credit for lost cores

A pause amid a spin used to count as waiting if it was like the pauses inside the polls. We thought that this booked few tasks wrongly. A new script showed that on a shared core it took 0.49 s of 0.53.

Deleting it was not enough. `lost_core_in_a_slow_spin_is_work.py` allows 1% of a spin as work, and then failed in about half of its runs on a busy virtual machine. The credit had hidden three things.

| Found | Now |
|---|---|
| A pause ended the spin, so one that came soon after it was never logged | A pause halves the spin's length, so a long spin outlasts a few |
| The machine's host took up to 14 ms in 2 s, with no switch. The scheduler counts that as neither running nor queueing | Pauses of up to that sum are undecided |
| Interrupts of 50 to 500 µs took 1 to 4% of a bare spin | Short pauses are undecided while they stay under 5% of the spin's time. Beyond that they are mostly tasks. We first took 5% of all time, which made up to 3.6% of an Athena++ rank undecided |

In four alternated runs, the script's late work was then 0.01 to 0.04 s, against 0.01 to 0.03 s in release 1.4.1. Its waiting was 3.87 to 3.93 s of 4.04, against 3.90 to 4.01 s.
Gaps of under 50 µs stay work, which was about 1% of a spin there.

Each pause was an entry in the history of names, which holds 4,096. Without the credit that would have lasted for 20 s of an outage, so a look's pauses now make one entry.
The process's log of them also goes round while the agent is away. The lost part of a stretch is then undecided, if the rest was mostly such pauses. In a region of the program's own it stays work.

### Interrupts, a second time

On a busy machine that script then failed in one run of four, and came close in two more. A bare loop there lost 3.5 to 5.0% to about 1,000 interrupts a second, most of them of 20 to 70 µs. Those under 50 µs were always work, and the longer ones became work all together once they passed 5%.
Both kinds are now undecided up to a tenth of the spin. The process books the short ones itself, in a meter of their own. With 5% for each, two runs of four still failed.
With a tenth, nine runs on another machine had up to 0.01 s of late work, against 0.01 to 0.10 s before.

The price is that small tasks amid a spin are undecided while they stay under that tenth, and that a program which spins has one more region. The gaps between calls on a window have no such rule, so there a lost core is still work.

## Deleted

- The credit, with its five constants, and the two sums that a spin kept for it.
- The guess of which regions had the unmarked waits, and the translator's sharing of those among regions.

## Guesses that stay

| Guess | Why |
|---|---|
| Another thread's pause amid a spin is waiting, if it is like a recent one inside its polls | The agent has no record of that thread's switches. All such time now counts in the stated error |
| A sleep in a futex that goes on at a look will be ended by the other thread's call | Otherwise every long wait for a communication thread would be undecided, and a hang would have no waiting ranks |
| In an outage, sampled functions share the unmarked waiting evenly | Its total is measured, and all of it now counts in the stated error |
| A gap of under a microsecond between polls is waiting | It is a definition, which the manual gives |

## What it costs

| Cost | Measured on four cores of a busy virtual machine |
|---|---|
| A call | No change that we could see. In three alternated runs of `bench_mpi_calls`, one path took 73 to 104 ns against 89 to 99 in release 1.4.1, a poll 23 ns in both, and a cold call 10.0 to 10.8 µs against 9.1 to 10.3 |
| A nap | Three or four more stores. Not timed |
| A one-sided read | A search of eight words. Not timed |
| The path file | 1.40 MB, where it was 1.32 |
| Undecided time in the audit | 0.02% of the worse rank's time in the mean of 32 programs, and 0.3% at most. All 32 were right |
| Undecided time in Athena++, which polls between small tasks | Up to 0.03 s of 18 |
| Time that was booked rightly by luck | A long sleep that a poll does follow, in ticks. A message that outlasts the I/O in one call. Input from a pipe between polls. Waiting in own regions while the agent is away |
| The agent | A rank that sleeps in long visits gets 43 peeks a second all the time, and no longer only late in those visits. Not timed |

That audit (`--seed 9001 --runs 32 --longest 5`) had 4.0% of the time in a wrong function, where quieter runs of release 1.4.1 had 2.7%. We ran seven of its worst seeds again, one of them twice, side by side with that release.
They had 4.6% against its 5.4%, so we put the rise down to the machine's load of over 100.
