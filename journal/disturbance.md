# Where the disturbance came from

**Problem.** Default tracing slowed LAMMPS, with steps of 3 ms, by 9.8% with no spare core and 2.4% with four of 32.
Current figures are in [docs/performance.md](../docs/performance.md#disturbance).

## The sum is what counts

A trace of the scheduler's switches gave each role's time on the ranks' cores. At one stage the roles took 41 ms a second
in all, and LAMMPS lost 4.5%. So under short steps the tracer's whole processor time is added to the run, and a priority would
only move it. A wake-up costs 60 to 100 µs, because the application has emptied every cache.

| Cost | Found | Change |
|---|---|---|
| Blocks of 10 ms ticks | One every 0.64 s, each about 200 wake-ups and over 10 ms, however small | Ticks reach 80 ms after 10 s, not 80 s |
| Looking up symbols | 21% of the agent in its first seconds: elfutils searches the whole table each time | One sorted index for each file, and none for the C library |
| Opening files of `/proc` | Over 20% of the agent | They stay open, and a process handle says who lives |
| Unwinding | Each process unwound the same paths | A path that one took is checked in place for the next |
| Naming | Every 0.3 s, from the stacks, with the profile written each time | Names are kept, and shares renewed every 2 s |
| Idle stores and aggregators | 165 wake-ups a second | They wake for deadlines only |

On eight ranks the first changes took the naming thread from 9 ms a second to 2.5. On 32 ranks all roles still took 24 ms a second
after sampling had stopped, shortly before the last changes. Wake-ups and samples fall on beats so that they overlap; we did not
measure that gain alone.

| Not built | Why |
|---|---|
| Binding the roles to the cores that ranks leave free | With four spare cores the kernel already kept them there: under 3 ms a second on ranks' cores |
| Polling every 0.5 s | A lost core could no longer be placed within half a second |
| More than 64 ticks in a block | It would keep 10 ms ticks, but the codec and every reader are built on 64 windows |
| A thread on each rank's core, all on one beat | Each rank would pay only for itself. Names and unwinding are shared, so it needs locks throughout. This is what is left to try |

**Wrong guess.** We had put a sample at over 100 µs. Timed one by one it takes 21 µs with 8 KiB of stack, and 15 µs with none.
With samples refused, LAMMPS in turns lost 0.02% (-0.55 to +0.49) against 0.37% (-0.07 to +0.85).

## Measuring a tenth of a percent

Equal runs of LAMMPS differ by 2%, so an interval of 0.15% either way would take some 700 pairs. Dividing by LAMMPS's own time in
`Pair` did not narrow that. Letting two copies take turns did: rounds differ by 0.5% on LAMMPS and 0.15% on fixed work, and two
untraced copies gave +0.16% (-0.52 to +0.67). It needs bound ranks; unbound ones differed by 4%.

Its first version gave 2.05% for LAMMPS with spare cores. It counted the time for signalling the tracer, and let the tracer wake on the cores
of stopped ranks. And fixed work got 4.4% because the mark `step` also matched the tracer's last line.

Two things on this virtual machine widen every interval. A loop runs at one of two speeds, 1.5 times apart, for seconds at a time; we take that
for the other thread of the host's core. And the kernel's memory monitor takes up to 40 ms of some core twice a second.

## Resting

On eight ranks the roles still woke about 150 times a second, for 150 µs each, and took 21 to 28 ms a second.

| Role | Was | Is |
|---|---|---|
| The coordinator and the host's supervisor | Ten ticks a second and two rounds of questions: 6 ms a second | Two ticks, and questions every 3 s while all is well: 1.6 ms. A signal wakes them at once |
| The agent | Ten polls a second | Four while the clock cuts, and ten for 2 s after a process has lost 60 ms or stopped |
| The naming thread | Ten looks a second and 20 s of samples: 4.5 ms | Four looks. Samples stop when the error is that of 900 samples of an even split, which for LAMMPS is after some 6 s: 1.2 ms |

**Price.** A role that hangs is missed up to 3 s later. A single loss of a core under 40 ms is no longer a large enough share of a poll to be
named, which was already so once ticks had grown. We first went back to close polls after a loss of 15 ms, and the memory monitor then kept the
agent from ever resting.

The start costs 0.4 s of processor time. Much of it is the handshakes, since this machine's OpenSSL is set to prefer P-384, which takes 25 times as
long as X25519. We left that choice to the site.

## Python 3.14

It lost 6% in two programs, where 3.11 lost 1%. A sample cost 220 µs, which at 46 a second explains 1.4%, and a third as many samples
left 3%. Two copies that share one core and compare their processor time gave eight figures in four seconds, and that found the rest.

| Run once before the program's loop, with no tracer | The loop's time, median of eight |
|---|---|
| `exec("pass")`, or `exec("import mmap")` | 0% |
| `exec("def f(): pass")` | +5% |
| Our sampler's script, with its thread never started | +5% |
| The whole script, before a loop that differs only in not using MPI | -3% |

A program that appends one float in each step did not show it. So we put it down to which blocks of memory the loop's integers get, though
we could not bring it about by freeing integers on purpose. The sampler now runs no Python code: it is a C function in a thread of Python's. In the
same test, the script cost 7.1%, a sparser script that kept no integers 4.5%, and the C function 0.5%. Nothing promises that the few objects that it makes
leave every program alone.

**Wrong guesses.** The environment's size, the preloaded library, and an after-effect of each sample all measured as nothing.

## Polls between cache misses

hpcc's RandomAccess polls after each update of a large table. A skipped poll took only 4 ns in a loop of its own, yet the program lost 10 to 16%. We took it that
the wrapper's twelve stores kept the processor from overlapping the misses, and now it makes four. And one call in about 20 was timed, not one in 64, because each
message began the count anew; a spin that is back within 50 µs now goes on where it was. A jump straight to MPI would leave one store. It was not built, because the wrapper
would not see what a poll found, and up to 63 pieces of work could pass for one.

## The first call after a long region

Reading the counter inside the call showed 2 µs before publishing begins, and 1 µs in the last step, which called `memset`. With plain
loops, and the entry points among the code that is prefetched, the median went from 4.9 to 4.2 µs and the 95th percentile from 6.2 to 5.0.
Optimising for size or at link time gained no more. After 38 minutes the median went from 7.8 to 7.2 µs, with no page fault, and the
longest of twenty from 9.1 to 10.6. So the gain is small, and `recorder_calls` on a busy machine does not show it.

After an hour, a ring that lay on a disk took 25 to 53 µs before that change and 35 to 65 after it. We put that down to the kernel, which write-protects a page once it has written
it back. Rings belong in shared memory, where `laggard run` puts them. There, on a machine with a load near 90, 39 of 40 calls took 5.3 to 9.7 µs and one 13.8, with no page
fault or switch. Also prefetching the hash's constants gained about 0.1 µs, and was left out. The rule for bursts of fast steps costs nothing that shows: a step's end took 224 ns
before and after it.

## On 32 cores, before and after

LAMMPS with 3 ms steps shows no gain from the later changes. The two builds were not timed in turn, and the rounds cover different seconds of the run.

| | 28 ranks and 4 spare cores | 32 ranks and none |
|---|---|---|
| Earlier, turns over the first 5 s | +0.37% (-0.07 to +0.85), and +1.8% (0.7 to 3.2) while other tenants took 2% of the cores' time | |
| Earlier, turns over 9 s after sampling had stopped | 0.05 to 0.78% in three rounds | 1.4 and 2.3% in two rounds |
| Earlier, pairs over 3.5 s after the first 0.9 s | -0.2% (-2.0 to +1.6) | +2.0% (0.5 to 3.5) |
| 59c3321, pairs over 0.9 s after the first 0.9 s | +0.8% (-0.2 to +1.8) | +2.7% (1.7 to 3.7) |
| 59c3321, turns over 5 s after the first 1.2 s | +0.62% (0.31 to 0.93) | +2.9% (2.5 to 3.2) |
