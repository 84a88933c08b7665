# Dense polls beside work go straight to MPI

**Problem.** A loop that polls after each random access to a large table [lost 80 to 126%](bugs/polling_loses_over_1_percent.md), and its work was booked as waiting. Even a wrapper that only sees a poll return costs 3.6%.
A program that runs at half speed is not the one that its user meant to measure, so the 1% outranks the exactness of that time.

**Decision.** Each poll's entry point is one jump through a gate, and a caller's own slot can lead past even that. While the gates are open, the time is one stretch of work with a meter of its own.
The agent's usual samples divide it, and those in a poll are named as that call. So the errors, the spells and the pooling among ranks needed no new code. What samples do not explain is undecided, and no longer the caller's work.

## Which loops

A loop that only waits loses nothing to the wrappers, and its waiting is the signal that users want. So it must stay timed, whatever it does between its polls.

| Test of whether a loop works | What came |
|---|---|
| The gap between polls, read behind a fence | A prototype had this. A spin that reads the clock for 400 ns passed for work, and 0.1 to 0.2 s of its 4 s were booked as waiting. A loop over a list of tasks that are not ready would pass too, and that is how adaptive-mesh codes wait |
| Samples in a clock's code or on `pause` count as waiting | Not built. It misses the list of tasks, comes up to a look late, and has nothing to go by where samples are refused |
| Wrapping `clock_gettime` | Not built. It costs every timer of every program, and misses `rdtsc` and `pause` |
| A loop that ends with its poll's success is a wait | Not built. A loop that overlaps work with a message ends so too, and a hang never ends |
| **The loop's state** | Built. A probe saves 31 registers, and the wrapper adds 33 words of the stack. A word that stands still, or comes back to an earlier value, is no progress. The wrapper delays each 31st round by 4 µs, and a word that then leaps is a clock |

A script has seven loops that wait: bare, bare with a counter, with `pause`, with either clock, with `sched_yield`, and over 40 requests. None had an untimed poll, under either MPI. A bare spin is known after 35 polls.
A whole trial took 1.9 ms, and its verdict holds for up to 4 s.

A counter alone proves nothing: a stencil on constant data looks like a back-off that counts its tries. Such a loop goes untimed, and its time outside MPI is undecided.

**What it still gets wrong.** A back-off of random length passes for work. A loop that works and also reads a clock in each round stays timed, as does one whose new values lie in no register at the poll.
Those lose as much as before, and their gaps of under a microsecond count as waiting.

## The prototype's other open points

| Point | Settled |
|---|---|
| With `-z now` the slots are read-only | They stay so, and such a program takes the jump. Unprotecting them for good would weaken it, and doing so at each opening takes four system calls and the lock of the memory map |
| Python, own regions, file requests, other threads | They stay timed. Python's own time changes its state, and own regions are not sampled. Another thread's first call closes the gates. One that makes only untimed polls goes unseen |
| Few samples on a full host | Up to 32 such ranks each get 26 a second. Three in a row in a rare function date a stall: one of 200 ms was booked as 191 to 205 ms, and `stragglers` listed it at its time in three runs of three. Without that rule it was not listed under MPICH. A stall in the loop's own function stays undated |
| The wait had no name, and no count | It is `MPI_Testany in F`, as if it were timed. The calls of that kind are marked as uncounted |

## Wrong guesses

- We named a sample by MPI's symbols, but the agent reads none of a run-time library. So the process lists where each poll enters MPI. MPICH's `MPI_Testany` is one jump to a nameless function, which the list follows. Other time in MPI's library is undecided.
- We took a nap that ends an untimed stretch at once for the sign of a loop that naps. But Open MPI calls `poll` inside its own polls, sometimes twice in a row, and the loop then stayed timed. It now takes 64 such naps in a row.
- Our own loops had one poll each. HPCC's RandomAccess has a second that it seldom makes, and a trial that began there never ended, so all polls took the long way and it ran three times as long. Such a trial is now given up.
- We took a word that leaps at each delay for a clock. But RandomAccess's shift register mostly doubles its step, and one rank stayed timed. A clock must now also fall back after the delay.

## Figures

The old and the new code took turns three times on a virtual machine with 32 AMD EPYC cores, whose host was busy in half of the runs. Each figure is the loss in the median round, against rounds of the same process that go past Laggard.
So none includes the samples, which we put at 0.05%. The last two fixes above came later.

| `bench/mpi/polling.c` | Before | After |
|---|---|---|
| Random updates, by name | 102 to 118% | -0.2 to 0.0% |
| The same through a pointer | 111 to 138% | 0.1 to 0.6% |
| By name, linked with `-z now` | 107 to 129% | 0.1 to 0.7% |
| 200 ns of arithmetic between polls | 6.5 to 14% | -0.1 to 0.2% |
| The control | -0.8 to 0.7% | -0.3 to 0.2% |

**Still open.** In those same runs `polling_loses_over_1_percent.py`, whose loop is nearly the same, lost 12 to 21% in all nine tries, where it had lost 19 to 126%. On another such machine it lost 0.3 to 0.8% in five.
We did not find the cause. It may have stayed timed there, or the one jump may cost so much.

HPCC 1.5's two RandomAccess tests took these seconds with four ranks, in three turns on a loaded machine. They send a message every 30 µs or so, and each closes the gates and opens them again.

| | Untraced | Before | After |
|---|---|---|---|
| With a linear congruential generator | 0.38, 0.39, 0.49 | 0.48, 0.47, 0.57 | 0.50, 0.49, 0.50 |
| With the shift register | 0.41, 0.45, 0.57 | 0.61, 0.55, 0.65 | 0.55, 0.49, 0.67 |

So that program is not within 1%, and these runs show no clear gain. The next thing to try is to leave the gates open across calls that only start communication.
