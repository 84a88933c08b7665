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

Python 3.14 lost 6% in two programs, where 3.11 lost 1%. Plain runs of it take either 1.6 s or 2.2 s, traced or not, and
we did not find the cause.

## The first call after a long region

Reading the counter inside the call showed 2 µs before publishing begins, and 1 µs in the last step, which called `memset`. With plain
loops, and the entry points among the code that is prefetched, the median went from 4.9 to 4.2 µs and the 95th percentile from 6.2 to 5.0.
Optimising for size or at link time gained no more. After 38 minutes the median went from 7.8 to 7.2 µs, with no page fault, and the
longest of twenty from 9.1 to 10.6. So the gain is small, and `recorder_calls` on a busy machine does not show it.

After an hour, a ring that lay on a disk took 25 to 53 µs before that change and 35 to 65 after it. We put that down to the kernel, which write-protects a page once it has written
it back. Rings belong in shared memory, where `laggard run` puts them.
