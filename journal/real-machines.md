# What real machines added

**Problem.** Namespaces on one machine share a clock, a page cache and a perfect network. Power loss
that really drops unsynced writes, and hundreds of hosts that connect at once, need real machines.

**Design.** Nothing was built for the occasion. Each compute host ran `laggard simulate --rank-range`
with a common `--start-at`, since a pattern's values depend only on seed, rank and step. One host ran
the fault suite's observer. Afterwards its history was checked against the final trace, and the trace
against the pattern. So no true value had to leave a compute host, where shipping them would have
been 1.7 GB for the largest run and a second data path to trust.

| Machines | Faults | Result |
|---|---|---|
| 14 | Power loss on the root, on a store, and on all stores and aggregators together; three partitions; an emptied disk | No gap, no breach |
| 20 | The like, and two stores' machines destroyed one after the other | No gap, no breach |
| 808, of 1,000 asked for | An aggregator, the root and a store lost; 30 hosts cut off for 40 s | No gap, no breach |

**What was new at 808.**

- When the hosts started, first packets between two machines took seconds. Agents that had reached
  one aggregator but not yet their leaf accused it, and four of eight healthy aggregators went
  without nodes for 30 s. It cost nothing, as no block was due. An agent's first connections deserve
  the 8 s of patience that its reconnections get, and [now have it](load-or-failure.md).
- A block took 0.7 and 1.1 s without a fault, against 0.3 to 0.6 s on one machine. Each aggregator
  had one core for four tiles and for its share of the network.
- After the 30 hosts came back, the next block was 5.7 s behind its last row, 11 s after the heal was
  ordered. We did not find out how much of that was the heal spreading and how much our reconnecting.

**What failed.** The first 20-machine run was started with a start time three minutes in the past,
so its processes played most of their steps at once and would have ended before most of the faults.
It was stopped before the first fault, and started again.

## `run` on machines that are destroyed

The new launch protocol ran seven times on machines with no shared folder, with `laggard host` started by
hand on each. Every time all six spare machines were destroyed in turn, so that the stores ended on the
ranks' own hosts, and then one or two of those were cut off for 20 s.

| Machines | Ranks, pattern | Besides | Last row to a reader, median and worst | Gaps, breaches, wrong values |
|---|---|---|---|---|
| 19 | 12,288, `tidewater` | | 0.6 s, 15 s | None |
| 23 | 32,768, `hotspots` | One host's clock four minutes ahead | Not measurable, since that clock dates the rows | None |
| 23 | 32,768, `knapsack` | | 1.2 s, 9.4 s | None |
| 23 | 32,768, `tidewater` | | 1.3 s, 18 s | None |
| 23 | 32,768, `noisy` | With deadline timers and packed rows | 1.0 s, 9.4 s | None |
| 23 | 32,768, `knapsack` | The same | 1.1 s, 14 s | None |
| 23 | 32,768, `hotspots` | With roles that rest | 0.7 s, 17 s | None |

The first run showed that `status` called healthy ranks "outside every region for 26 s". Release 1.0 had
also run on 20 machines, with power loss, one-way partitions and two destroyed stores, in blocks of 16 steps:
0.4 s in the median, and 9.4 s while three hosts were cut off.

## A million ranks

On one machine, a million ranks had taken 13 to 26 s a block, and we had suspected the root. With aggregators on machines of their own the
same code took 0.6 to 1.1 s, with no failover. A profile of an aggregator showed page clearing and `malloc` at 27%, and the codec as a minor
part, so aggregators now keep their freed memory. The [figures since](figures-of-1.1.md#real-machines) are no better, at 0.7 to 1.3 s. They come
from other machines and from tiles twice as large, and we did not separate the two.

| Run | Machines | Ranks | No fault | Aggregator killed | Root lost |
|---|---|---|---|---|---|
| Release 1.0 | 808 | 32,768 | 0.7 and 1.1 s | 2.8 s | 3.2 s, killed |
| Release 1.1 | 1,000 | 1,048,576 | 0.9 and 1.6 s | 1.1 s | 4.3 s paused; 3.5 s killed with seven others |

The faults were timed on the machines themselves, since an order from outside took up to 45 s to reach a thousand of them. That is also why
the cut of 30 hosts has no exact length. No aggregator was accused at the start, as four of eight had been at 808. After the root's pause the
new root counted one healthy aggregator absent for 1.5 s, which was probably part of the 4.3 s.

Reading that trace's report found [a wrong answer](fitting-causes.md#too-few-steps-at-a-million-ranks) that no smaller run had shown.

## Where a block's time goes

The root's log now follows the answer that came last. These are milliseconds, as the range over three blocks after the first. The small run's
are of four pairs of machines, and then three. Hosts had one core for 16,384 ranks and their agent, and a round trip took 4 ms.

| | 32,768 ranks | A million | 32,768, after | A million, after |
|---|---|---|---|---|
| Last row to due | 35 to 146 | 133 to 165 | 65 to 183 | 191 to 305 |
| Census | 18 to 29 | 38 to 67 | 16 to 21 | 52 to 158 |
| Summary | 48 to 89 | 113 to 128 | 45 to 62 | 140 to 180 |
| Encoding | 104 to 184 | 190 to 243 | 106 to 129 | 215 to 473 |
| The mean leaf's part of that | 60 to 85 | 55 to 60 | 59 to 72 | 62 to 66 |
| The root's copying of the record | 0 to 2 | 17 to 46 | 0 to 2 | 5 to 23 |
| Stores | 7 to 13 | 71 to 116 | 10 to 27 | 82 to 90 |
| Last row to saved: the median, with the first block | 347 | 671 | 313 | 857 |

Between the two runs we made four changes. An aggregator has neighbouring tiles and their parent, so the lowest level crosses no link. The top node
chooses among the stalls once, not after each child, which took it from 17 ms to 9. The record is copied once less. And the two stores that a save needs get
it before the third, for no gain that we could see.

**Wrong guess.** We expected those to bring a million ranks to 0.53 s. The second run was on other machines, and slower. The mean leaf takes the same time at
both sizes, but one leaf took 372 ms where the mean was 66, and each of three tasks waits for the slowest of 64 machines. So does the last row. The ratio was
1.9 in one run and 2.7 in the other, and four blocks cannot separate our changes from that noise.

| Not built | Would gain |
|---|---|
| Leaves send their sections straight to the stores, and the root only a list of checksums | About 50 ms of the stores' 85 |
| A second aggregator codes a slow one's tiles | The largest part, but it needs every row twice |

## The one beat on 256 machines

`bench/stolen/on_hosts.sh` ran 32,768 ranks for 150 s on 256 machines of two cores with no spare host, at 72bec21, once with steps and once with ticks. Neither
had a gap. These are milliseconds of a core in each second, as the median and the most over the processes.

| | 3bb600d, steps | Steps | Ticks |
|---|---|---|---|
| Agent | 29, 41 | 1.1, 1.8 | 1.3, 2.5 |
| Aggregator | 5.6, 10 | 2.9, 4.2 | 4.1, 6.2 |
| Supervisor | 0.4, 14 | 0.14, 0.97 | 0.13, 0.97 |
| Coordinator | 15 | 0.65 | 0.58 |
| Modelled loss with a barrier every 1 s, 200 ms, 10 ms | 5.3%, 6.5%, 14% | 0.69%, 0.85%, 2.1% | 0.86%, 1.09%, 2.6% |

The aggregators alone now cost 0.68% and 0.89% at 200 ms, and the agents alone 0.33% and 0.41%. So the next gain lies in the leaves.

## Rests on 256 and 1,000 machines

`on_hosts.sh` ran `laggard run` on machines of one core with no spare host, 128 ranks on each and a front that moves through them. Each size is one run.

| | 32,768 ranks on 256 | 128,000 on 1,000 |
|---|---|---|
| Modelled loss with a barrier every 200 ms and 10 ms, with the first block | 0.60%, 1.60% | 0.57%, 1.25% |
| The same | 0.15%, 0.59% between blocks | 0.39%, 0.92% after the first block |
| The root and others killed at a block's last row | No gap | Saved after 3.1 s |
| The root, its successor and a store paused then | Saved after 4.8 s | Saved after 7.0 s, which is over the promise |
| Hosts cut off | No gap, and all 354 million values within their bounds | **No root held again, and the run ended unsaved** |

On 256 machines, the calendars were not yet set, which spreads one moment over several barriers of 10 ms. Half of the 700 ms that were lost at 200 ms went to the first
block, whose slowest leaf took 273 ms. Leaves that touched their memory for the first time took 150, and a rest that ended for no known reason 80. Later long beats took 5 to 10.

**What failed at 1,000.** The root's host and three others were cut off for about 25 s. First packets to a peer are seconds late there, and a new root must reach all 126 aggregators.
After 2 s it gave up on some 90 of them, and after 3.6 s it stepped down as isolated, though replies were still coming. Those that had never heard it then all stood at
once. None won for 14 s, and the winner was fenced after 23 ms.

A new root now waits while more than 15 have never replied and first replies trickle in: 0.1 s after the latest for each that is missing, and 8 s at most. If a fair share replied at once and
then none did, the rest were lost together, and it does not wait. In the simulation, with 126 aggregators and links that open in up to 6 or 10 s:

| | Last row to saved | New plans |
|---|---|---|
| Before, six seeds | 18 to 31 s | 12 to 18 |
| Waiting only until half have replied | 9 to 56 s | 1 to 8 |
| Waiting for each that is missing | 8 to 25 s | 1 to 5 |
| Twelve fresh seeds, before | 16 to 48 s, median 27 | 11 to 26 |
| The same, now. One of them got slower | 6 to 28 s, median 11 | 1 to 6 |

That removes what set off the duel of candidates, but not the duel. It has not run on 1,000 machines, and with such links a failover still takes more than 5 s.

That run showed a second fault. Its hosts shared no disk, and `run` completed the trace from the stores' folders that it could see, which were none. So it wrote
410 steps of gaps while two live stores held 384 saved ones, and no value of the run was checked. It now copies from the live stores first. Our rehearsals had missed
this because their last fault ended in time, and the tests' hosts that end unsaved all shared a disk.

**On 256 machines of two cores,** with their calendars set by `clocks.py` and one run of each kind. The budget for ticks was 240 MB, so that later blocks were over it.

| Modelled loss with a barrier every 200 ms and 10 ms | Steps | Ticks |
|---|---|---|
| From second 10 on, with the first block | 0.39%, 0.70% | 0.61%, 1.07% |
| The second block | 0.25%, 0.46% | 0.42%, 0.80% |
| The third, with a viewer open | 0.32%, 0.56% | 0.52%, 0.95% |

Neither had a gap, and all 262 million values of the steps were within their bounds. The first block tries both modes of the codec, as one block in 32 does later.
What is left is mostly the slowest leaf, at 1.6 ms a second in steps and 2.9 in ticks. `report` did not name these ranks' lasting differences of 6%, which it names at 2,048 ranks.

## The check on 1,000 machines, again

**The question.** Does a root hold, and is every step saved, when the root's host and three others are cut off in a job of 1,000 machines? The election was
mended after the failure above, but one machine never showed that failure: its namespaces cannot give 1,000 hosts a core each, nor first packets that are
late because hundreds of hosts send them at once. The load is now the target's, 98,304 ranks with 100 regions at 10 steps a second. That is 98 million
values a second, which needs about 100 aggregators with a core each. No smaller cluster answers it, since 256 machines passed when 1,000 failed.

**That check is still undone.** The request for 1,000 machines was refused, since no more than 500 were to be had.

## The target's load on 500 machines

**The question.** Does the target's load get saved at all on real machines, through those same faults? It had never run: one machine lacks the cores for 97
aggregators at that pace. [Crews](crews.md) had run only in the simulation and on 48 namespaces, and first packets are late only above 256 machines. 500 is
the nearest to the failure that can be had, and a pass there does not settle the first question.

`bench/many_machines.py` ran for 410 s, after rehearsals on 48 namespaces and 16 machines. The first machine had eight cores and the others one, and ranks were cut among them at random places. Traffic
went through tunnels on those cores, and processors may differ twofold. The program had the [three changes to the tree](crews.md#three-changes-to-the-tree).
The failed check's exact times were not kept, so these follow its length and `tests/faults/many_hosts.py`.

| | First run | Second run |
|---|---|---|
| Steps saved; values and lists checked | 4,100 of 4,100; 40.3 billion and 418,200 | The same |
| Last row to saved, median | 0.91 s | 0.80 s |
| The root and three others killed at a block's last row | 1.1 s | 1.3 s |
| The root, its successor and a store paused then | 3.2 s | 3.8 s |
| The root's host and three others cut off | **No cut** | A new root within 2.5 s, which held. Saving resumed 2.3 s after the healing |
| The trace | 100 MB | 91 MB |

Over those five faults, saving resumed after 2.3 s in the median and 3.8 s at worst. The cut was ordered for 25 s from second 388. Orders take seconds to spread, so it lasted 29 s from second 392, across the
application's end, and the rows of its first block waited 26 s. The coordinator had at most 116 descriptors and took 3.7 s of a core. No aggregator passed 213 MB.

**What failed.** We ordered the first run's cut 33 s late, when the run was over, so it was run again with the same program. Just as the second one's cut healed, one healthy aggregator was accused.
In both, the root logged a false error about another launch after the last block. And the trace was written within 2 s of that block, but `run` had not printed its answer 40 s later, while the checker shared its cores.

These runs had no racks, no lost host and no second launch, and no fault was aimed at a foreman or the coordinator.
