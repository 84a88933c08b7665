# Telling load from failure

**Problem.** A million ranks on 32 cores had five elections and 23 moves of tiles with no fault, and each block was
saved 13 to 26 s after its last row. The same ratio fits on four cores: 131,072 ranks, 1,250 agents and 17 aggregators.
There, one late reply started it. The move threw away every tile's coding, the resends made others late, and the timeout
had to double several times before a block got through. The next block began with 1.5 s again.

| On four cores, three blocks | Changes of the absent | Last row to saved |
|---|---|---|
| Before | 25 | 17 s in the median, 22 s at most |
| With most of what follows | 2, from a slow first connection | 2.8 s, 4.8 s |
| With patience for that too, two blocks | 0 | 3.1 and 3.9 s |

## The options

| Option | Verdict |
|---|---|
| A longer timeout | Not built: with the resend, a failover on slow links has no second to spare |
| Coding threads at a lower priority | Not built: beside ranks that spin, or any other load, a block would take several times as long |
| A thread that only sends heartbeats | Not built: it vouches for a loop that hangs, and lies outside the simulation |
| Let the timeout follow the delays of peers that turn out to be alive | Chosen |

The timeout is a heartbeat and three times the worst recent delay. It is remembered for five minutes, because load comes
back with each block. Around it are four small rules.

- A role reads the messages that have arrived before it judges silence, and takes its own lateness off everyone's.
- Several that are late at once get a second more. That covers the first burst, before any delay has been seen.
- A connection that has never answered gets 8 s before anyone is suspected, and an agent accuses only while others
  answer it.
- A task is repeated only to a child that says it is not working on it. Before, every slow leaf got its 370 kB again each second.

In the simulation, starved machines run for a millisecond between random pauses, for 8 s at each of three blocks.
These are the seeds of 100 with any failover:

| Who is starved | Pauses up to 1 s | 1.5 s | 2 s | 3 s |
|---|---|---|---|---|
| Every machine | 0 | 0 | 0 | 0 |
| All aggregators but the root | 0 | 1 | 3 | 23 |
| All stores | 0 | 8 | 39 | 86 |
| The root alone | 0 | 9 | 40 | 78 |
| One other aggregator | 0 | 15 | 48 | 79 |

The last rows are the limit of any timeout: one machine that stops for 1.5 s without warning is a paused one.

**What failed.** The first version also learnt from its mistakes: when an absent aggregator came back soon, its silence
counted as a delay. Every test passed, but the fault suite's printed times showed twelve short faults in a row taking
1.5, 2.5, 3.2 and at last 8 s to get over. Now an absent peer teaches nothing, and delays that do not follow each other
add one second in all.

## A moved tile's cost

| Option | Verdict |
|---|---|
| Let the block go on, and give the new leaf the task in progress | Not built. The root would join results from two copies of a tile's rows, and must give up if they never come |
| Start the block again, and let each leaf remember its answers by the task's bytes | Chosen |

The second needs no new argument for safety, and it also works when the root changes. Its one condition is that a task
holds only what a leaf uses: counts of calls and interference differ after a move, and had to go.

## Failing over in 5 s on 100 Mbit/s

Three of eight orphaned tiles go to one link, and that alone was over 3 s. Seconds from the fault to a reader, on a
machine with other work:

| | Killed | Paused or cut off |
|---|---|---|
| Before | 6.8 and 7.2 | Not measured |
| Rows of 130 bytes for 200, and one copy of a task for each aggregator | 4.7 and 5.0 | |
| Lists in half the bytes | 4.6 to 5.5, under more load | 4.7 to 5.0, ten faults |
| A refused connection counts as a death at once | 3.5 and 4.0 | The same |
| The next block's rows wait meanwhile, which takes 0.2 s off the resend | | 4.4 to 5.2, five faults at twice the load |
| Tiles of 2,048 ranks, so that one link takes half of the orphans | 4.0 and 4.8 | 4.8 to 5.5, five faults |
| Resent rows squeezed, which takes the resend from 3.1 s to 2.5 | | 4.6 and 4.7 at a load of 89, and 5.3 twice at 144, where coding took 1.1 s for 0.6 |

A refusal cannot come of load, since the kernel accepts connections for a starved process. It does nothing for a pause or
a cut, where 1.5 s of waiting, the resending and the coding remain.

Exact nanoseconds are mostly noise, so rows do not shrink much. These are shares of the slabs' bytes, over eight steps:

| | `tidewater` | `noisy` | MITgcm | AMReX |
|---|---|---|---|---|
| zstd -1 | 0.98 | 0.97 | 0.93 | 0.83 |
| Each column less its least, packed by the bit | 0.86 | 0.87 | 0.86 | 0.84 |
| Less the step before, in a Rice code | 0.77 | 0.82 | 0.79 | 0.78 |

We took the differences, but pack them by the bit in groups of 32, since starved machines resend too. We did not build sending a late
leaf's rows to its successor in advance: it gains 0.75 s at most, and adds load just when load may be the cause.

One pause took 5.8 s because it began just after the block's last row. No agent was owed an answer, so none looked for a
new plan until its next heartbeat. An agent now also asks when its block has not been saved for a second.

**Wrong guess.** We took `full_cut` to fail on time. It failed on the rule for hangs. A host was cut off just before a
block's last row, the 63 whole steps were saved after 6 s, and the 64th then waited a minute for the next full block.
What an outage held up is now saved as soon as it has arrived.

**Not solved.** With 55 spinning processes on the same eight cores, which other work also used, coding a block took 2.5 to
3.4 s, and a failover 5.1 to 7.6 s. Coding the unmoved tiles during the wait would not mend that, since the encoding needs
every tile's summary.
