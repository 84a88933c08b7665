# A run rests between blocks

**Problem.** With [one beat](the-beat.md), 32,768 ranks on 256 machines still lost 0.85 to 1.1% at a barrier every 200 ms, and 2.1 to 2.6% at
10 ms. The targets are 0.5% and 1%. The logs showed why: a balanced program pays for the slowest of 256 hosts each time that anything wakes, and
the rows in a message hardly matter. A look that found nothing cost the median host 0.7 ms and the slowest 2 to 3.

**The floor.** On these virtual machines a process that wakes from cold and does next to nothing takes 0.4 to 0.6 ms. So the number of moments
counts, not the work in them. A leaf must code 2.6 million values a block, which at 20 ns is 52 ms in 64 s, or 0.08%. One exchange a block would add 0.03%.

## Options

| Design | Verdict |
|---|---|
| A beat of 5 s for everything | Not built. By our estimate 0.35% and 1.0%, with `status` 5 s old and little room for naming a hang in 10 s |
| Rows once a block | Not built. It saves five exchanges of 5 ms a block, or 0.04%, but a lost host would take a minute of steps with it, and a leaf would get 10 MB after the last row |
| Each agent promises when it next speaks | Not built. The root's rules for hangs, silence and schedules would all meet reports of mixed ages |
| **The whole run rests, and anyone can end that** | Chosen. Outside a rest the protocol is as it was, and every trouble ends the rest |
| Work on the core of the rank that waits longest | Not built. A balanced program has no slack |
| Touch a leaf's memory when it starts | Not built. It would move 0.2 s out of the measured window, and save a run nothing |

A rest is two numbers in the plan: its beginning, which only a root sets, and its end, which anyone may bring forward. They merge in any order.
[The protocol](../docs/spec/tree-protocol.md#rests) has the rules. Runs under 64 ranks never rest, since they would pay its price for little gain.

**The price.** A host that is lost takes up to 10 s of steps with it, not 1.3 to 2.6. Above 1,024 ranks a stop under 2.6 s may be a stall with no reason.
We found no cumulative count of stops in `/proc`. With steps of 1 s, a block's last row waits up to 0.32 s for a look, not 0.1. `status` takes 1.1 s in
a rest, but its steps are at most 1.3 s old, not 2.6. Steps of 3 s or more never rest, and now have all counts read on each beat.

## What each change gained

These are from `on_hosts.sh` on 32 machines of two cores, with 4,096 ranks in tiles of 1,024. Each is one run. Times are the slowest host's, in milliseconds.

| Change | Before | After |
|---|---|---|
| Exchanges on every eighth beat, and counts read only then | 2 to 3 on each beat | 5 to 8 on the long beat, 0.7 on the others |
| Looks on every other beat | Agents 0.13%, and 0.31% at 10 ms | 0.09% and 0.26% |
| A margin before a quiet rank is a suspect | 5 every 32 s, when a beat fell just before a step's end | None |
| Stores of `run` reread their logs once an hour, not every 10 s | 0.8 to 2.5 each time, rising with the log | None |
| A wave is known by its serial, not by its time | A false alarm after a block cost a long beat awake | None seen |
| In ticks, hosts send whole rounds of rows and only the worst losses are dated. The coder also got faster meanwhile | A block, 342 | 136 |

The stores' rereading would have gone on without a break from a few hundred megabytes on. No run of 150 s could have shown that.

| Modelled loss, with a barrier every | 200 ms | 10 ms |
|---|---|---|
| Steps, with the first block and without huge pages | 0.40% | 0.66% |
| Steps, the second block | 0.22% | 0.42% |
| Steps over budget, with the first block, which still fitted | 0.42% | 0.71% |
| Steps over budget, the second block | 0.28% | 0.50% |
| Ticks, with the first block and three changes of length | 0.36% | 0.65% |
| Ticks, the second block | 0.25% | 0.44% |
| [Coding on every host](../experiments/coding-on-every-host/README.md): steps, with the first block | 0.22% | 0.51% |
| The same, the second block | 0.15% | 0.39% |

The machines' calendars differ by 25 to 35 ms, which spreads one moment over three or four barriers of 10 ms. So that column overstates the loss.
Coding on every host disturbs a third less, but takes 17 to 23% more bytes on measured timings.

**Wrong guesses.**

- A leaf's first block costs 110 to 170 ms more than later ones. We blamed huge pages, each of which the hypervisor must back at once. Without them it cost as
  much or more.
- Reading the scheduler's counts in turns had seemed worth its code. Rests made it needless.

**What failed.**

- The simulation saved blocks early, as if for a hang. A leaf kept for ever what an agent had said before it found its lowest rank's ring. That was an old
  fault, which showed once the root went by the slowest rank's last step.
- Six seeds in 16,000 closed a run without a host's last rows. The host was cut off in a rest, so the root did not yet call it silent, and the supervisors took
  that for all being heard. They now end the rest first.
- The time that a trace states first summed all roles from their start. That was 0.4 s, and `report` would have put a real stall of that length down to the tracer.

## A narrow interval for `packed.c`

Its untraced runs differ by 2%. But the tracer runs in under 3% of its stretches between barriers, so `packed_loss.py` compares those with their neighbours
in the same run. On 32 idle cores, three runs of 90 steps lost 0.12, 0.03 and 0.14%: together 0.10%, with a 95% interval of 0.05 to 0.15. The same sum over calm
stretches gave -0.03%. For 3bb600d, three runs of 18 steps gave 1.96% (1.69 to 2.25), where whole runs had given 1.4 to 1.6%. The recording calls are not in these figures.

## One host

These are the least and the most of three runs of `one_host.sh`, of 136 s, on an idle machine, with a barrier every 200 ms. The target is 0.3%. Over budget, a block has about 40% of the bytes that it wants.

| | As it is | With a viewer | Over budget | Both |
|---|---|---|---|---|
| Steps | 0.08 to 0.09% | 0.09% | 0.10% | 0.11 to 0.13% |
| Ticks | 0.13 to 0.21% | 0.15 to 0.23% | 0.18 to 0.23% | 0.20 to 0.25% |

Three runs of `packed.c` on the same machine, one of them over budget, lost 0.08% (0.03 to 0.15).

The upper figures for ticks are all of one round, and led to a fault. A block that was saved before the root's next tick began a new rest without the heartbeat that the
end of the last one had promised. The other aggregator then waited in vain until the long beat, and kept asking the stores. The root now sends it. We have not measured the table again.

## What an independent check found

| Fault | Cause | Now |
|---|---|---|
| In a run of ticks, one pause in the first minute held up a block for 6.6 to 7.7 s | Each longer tick counted as a failover, and the timeout had doubled to 12 s | Only a new root or other absent aggregators count: 2.2 to 3.1 s |
| `status` called all ranks silent, or the run rootless | Its own question started the failover, and a new root gave its empty progress as fresh | It waits for the new root's first wave, and for aggregators that have yet to answer. The ranks of a paused leaf may still count as silent until their long beat |
| Stops of 1.5 to 2.5 s had no name, and those of 4 s half their length | One long wait raised what was usual, which faded with each reading. Rests made readings rare | It fades with time, and a silence longer than a step is never usual. 13 of 13 such stops were named, but 1 of 5 under a second |
| In ticks, the viewer named a hang among polling peers after up to 18 s | No agent ended the rest while any rank made calls | One rank's new silence ends it, and the viewer asks every 2 s, not 4: 5.7 to 8.2 s |

## The time for a value

On 256 machines of one core, the roles together took 173 ns for each value, over 116 s with the first block. At 3bb600d it was 5,900, and the floor is near 20.

| Part | Nanoseconds |
|---|---|
| Leaves, on the block. The first tries both of the codec's modes, and takes over twice as long as later ones | 64 |
| Agents' long beats: the scheduler's counts, the rows and one exchange | 38 |
| Agents' looks for the block's last row, and sending it | 31 |
| Agents' looks between, which find hangs and stops | 24 |
| Supervisors | 14 |
| Leaves' long beats | 8 |

These are from the first block's end and the 51 s after it, so their sum differs a little. All but the first part are mostly wake-ups of cold processes, whatever the values.

## The slowest saves

`slowest_saves.py --blocks 200 --steps-per-second 10 --slow` gives one aggregator a quarter of a core. With 32,768 ranks and all roles on one machine of eight cores, a
block was saved 0.47 s after its last row in the median. The slowest 1% took 0.73 s or more, and the worst 3.3 s. The simulated processes fell behind by up to 6 s in that run,
[probably at its start](a-blocks-time.md#two-figures-that-had-looked-worse). Only the encoding waited for the slow aggregator, since leaves had done the census and the summary ahead.
