# Checking `laggard run` and clock windows from outside

The launch protocol and clock windows came with their own simulations and scenarios. This check was written apart from
them, from the manual, to find what their authors had not thought of. The source was read only to explain a failure.

## What was missing

The `job_*` scenarios reach their hosts through a shell script, and "lose a host" by killing the tracer's processes on
it. The tests under real launchers lose hosts the same way. So no test ever killed a launcher's own daemon. And the
scenarios for ticks compared one total for each rank, which a turn counted twice and another lost would pass.

## An oracle for ticks

| Option | Why or why not |
|---|---|
| Predict each tick's values | Needs the recorder's clock and the root's choices, so it would copy the implementation |
| Compare totals | Says nothing once there is a gap, and errors cancel |
| Add a random amount in each turn, and find each window's value among the running sums | Chosen. It names the turns in every window, across gaps and changes of kind, and so also checks labels and how well hosts' ticks agree |

It needs exact values, so at most ten ranks. The 2% bound on ticks is therefore not checked end to end.

## What it found

About 150 scenarios ran on five hosts in namespaces, under Slurm 22.05, Open MPI 4.1 and MPICH 4.0, on a machine with a
load of 50 to 130 for 32 cores. Besides those that are now in `make faults`, they had outages longer than small rings,
outages across the end, tight budgets, wall clocks up to 20 minutes apart, partitions, a suspended job, a host lost within
a second of the start or the end, two launches in a script, three jobs under one name, stray bytes in a ring and a loss of power.

No turn was ever counted twice, no saved window changed or vanished, and no label was wrong. The turns of a tick lay at
most 69 ms further apart than its length, and in nearly all runs under 20 ms. These broke, and each was fixed:

| Breach | Cause |
|---|---|
| Under Open MPI, losing a spare host ended the trace while the program went on: 1,854 of 3,186 steps, status 0 and no warning | The second `mpirun` lost a daemon and sent SIGTERM to every host. A host that had just taken over a store took that for the job's end, before it had heard the coordinator |
| Steps that parted during an outage across the end were saved as common ones. A run of 34 s read as 51 s, with a stall of 19 s | Ranks that went on without steps were taken for early finishers |
| The same without any fault, in 1 of 12 runs | The finish of the ranks without steps was heard before that of the others |
| Under Open MPI, a busy host's tracer was never started again once another host was gone | The new `mpirun` failed on the lost host |
| `run` returned without the command that completes the trace, in 1 of 3 runs | The trace was still being completed when its time ran out |
| Under Slurm, that command could never work | `run` ended its side step, which killed the late host before it kept its rows. For the end of a batch job, see [who runs what](who-runs-what.md) |
| Adjacent gaps each showed the time of all of them | The reader knew only the saved steps on either side |

Three of the seven needed a real launcher, and none was in the log protocol.

A second pass with fresh seeds held in 146 of 147 scenarios. It and an older check found three more things:

- **Fixed.** A host whose ranks started 1.9 s after the others was taken for a spare one, and got a store and the root. The
  first assignment now waits 5 s for missing rings, and not 1.5 s. A scenario with a host 3 s late failed before and passes
  now. The seeded simulation has such hosts, since a busy machine can make any real one late.
- **Fixed.** A whole job was suspended for 50 s just after its ranks had parted. The pause fell into a step for half of the
  ranks, and into the first tick for the others. Every value was right, but a trace's length is the sum of its windows'
  lengths, so 85 s read as 138 s. A step's length was already how far it moved the last rank's end, while a tick's was the
  longest of any rank. That is wrong for the first tick, by the whole lead of the ranks that were ahead: the other 3 s.
  Only a tick of exactly the planned length now takes that short cut. We first looked in the reader, which cannot know.
- **Not explained for certain.** Within 17 s, five recording calls slept once each, in three unrelated scenarios. Memory was
  plentiful, and the kernel had been moving pages to compact it. A process that touches such a page sleeps, whether it
  is the ring's or Python's, and the check cannot tell which. The check stays as it is.

## Where the check was wrong

- Its storm chose victims among all of Laggard's processes, which included the harness's own stores, and then called
  their death a crash.
- It expected the state `closed` of a trace completed without one host. `interrupted` is as true.
- It first passed the second breach above. Every turn was there once, so only a note of the trace's length showed it.
  That note became the check `wrong time`.
- The first breach first looked like 22 turns lost at the end, because the program happened to end a second after the
  trace. The scenario now runs for 25 s after the last loss.
- A pause of 90 s in saving, long after the faults had ended, looked like a stall. Half of the ranks had stopped marking
  steps, and the manual gives that 120 s.
- Its first program stalled some rank every second, so the ranks' counts were seldom equal and runs seldom went back to
  steps. With an eighth as many stalls, most do.

## Tests that had been loosened

- `too_many_regions` had made its extra regions empty, so that folding them could not be wrong. They have values again,
  and `other work` must equal their sum in every window.
- A slip of indentation had stopped `status_names_the_fault` from asking for good health after the first outage.
- Two tests of the stall finder had dropped cases. Replaying those through the last release and this one showed two real
  losses: dense periodic output gave 188 episodes where there was one, and a trace of two steps had no stalls. Both are
  found again.

## The sleeping calls, explained

Fourteen scenarios then failed in the same way, in one run beside three builds. A loop that only writes to shared memory,
with no Laggard in it, slept 0 times in 15 s on that machine. While we had the kernel compact memory it slept 29 to 68
times in 4 s, with at least as many minor faults. A thread that touches a page on the move waits for it, and locking the
page does not help where `vm.compact_unevictable_allowed` is 1, the default. So the check was blaming the recorder for the
kernel. It now lets a sleep pass only if the same call had a minor fault for each, and the kernel's counts of moved pages
rose since the step before. Any other sleep is still a breach. A review found that a major fault could hide behind a minor one,
which is mended. What remains is a real sleep in a call that also has a minor fault, during such a burst.

## A hang in `MPI_Finalize`

`unmodified_program_loses_its_agents` once hung under MPICH on a loaded machine, after every rank had written its times.
The same program hangs without Laggard: three ranks on one core, with MPICH 4.0.2 and `UCX_TLS=tcp,self`.

| The program's end | Hung |
|---|---|
| As it was | 37 of 360 |
| One rank sleeps up to 0.2 s before `MPI_Finalize`, on many cores (our first guess) | 0 of 15 |
| One rank polls in MPI for 0.1 s first, on many cores | 3 of 3 |
| Each waits outside MPI until all have left their last call (chosen) | 0 of 300 |

That fits [MPICH's pull request 6596](https://github.com/pmodels/mpich/pull/6596): a rank in the launcher's barrier no longer
answers another's disconnect. We took no stack of the one hang. Laggard closes its recorder before it forwards the call, and
sends nothing, so it can only shift the timing.
