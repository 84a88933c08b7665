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

FIGURES
