# One beat on every host

**Problem.** A balanced program loses whatever the tracer takes from its busiest core. On a host of 128 ranks the
agent took 3.2% of one, ten times a second. The earlier work had measured shares of a host, and 32 ranks.
`bench/stolen` measures the core: a probe shares it with the tracer and logs each interruption. Figures here are
milliseconds of a core in each second, on virtual machines whose caches the probe keeps cold. One of them is 0.1%.

**The floor** is about 0.1: a cold wake-up of 0.1 ms each second or two, 20 µs to read a host's rows and 40 to code them.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| Look once a beat, not ten times a second. Ask `/proc` for a state only of a suspect, and for all deaths in one call | Agent, steps | 31.7 | 1.4 |
| The same | Agent, ticks of 80 ms | 6.1 | 3.3, under a profiler |
| One heartbeat a beat | Aggregator of 128 ranks | 1.5 | 1.1 |
| Longer ticks | Its agent; its aggregator | 3.3, under a profiler; 4.3 | 1.5 to 1.9; 1.5 to 1.9 |
| Tables and observations only when new | Leaf of 2,048 ranks, on a busy machine | 10.1, under a profiler | 6.8 |
| Every other beat where hosts share a leaf | The same, and after on an idle machine | 6.8 | 4.4 to 5.6 |
| Tiles of 1,024 | Leaf, steps | 4.4 to 5.6 | 2.4 to 3.0 |
| The same, and a faster search for the rung | Leaf, ticks over budget | 11 to 13 | 3.9 to 4.2 |
| The scheduler's counts in turns | Agent of one host; of a leaf's eight | 1.2 to 1.3; 1.8 to 2.1 | 1.2 to 1.3; 1.4 to 1.5 |

Single figures are from one run on a shared machine, and ranges from three on an idle one. So the rows that change
machine or profiler as well overstate their gain.

**Wrong guesses.**

- A profile gave the counts 45% of the agent, and we expected turns to save a third. On one host they saved nothing
  that we could see. Our reading is that `ranks.c` sleeps for most of a step, so that its silence keeps making suspects.
- We took the coding for the leaf's cost. It was under half. The rest was a message from each host on each beat:
  0.25 ms apiece, in wake-ups, TLS and `malloc`, whatever the rows in it.
- For 128 ranks, the exact summary takes three times as long as the wavelets and the entropy coder.

## How long a beat

| Beat | Verdict |
|---|---|
| 4 s or more, with `status` asking the hosts | Not built. A stop shows in `/proc` only while it lasts, so shorter ones would lose their name. A ring lasts 4 s at a step a millisecond. And an open viewer would ask all the time |
| 1.28 s, the usual tick | Chosen. `status` stays fresh unasked |
| The same, but sending every other time while all move on | Chosen where four hosts share a leaf. A hang stops the skipping |

The beat is on the run's clock, which hosts share to within a message's trip, whatever their calendars say. A block's
last row does not wait for it: looks close in on the time that the pace suggests.

**The price.** A stop that falls between two beats is a stall with no reason. A process that is killed inside one
long region loses up to a beat of it, not a quarter of a second. A pause far from a block is found after 2.3 s, not
1.7, and in a large run after 2.8 s. The steps that `status` gives for a healthy large run may be 2.6 s old.

## Dating a lost core

The counts are cumulative, so rare readings lose only the time of a loss. Watching a suspect closely would find its end
but not its start, and would never rest on an oversubscribed host. Instead the leaf finds the run of steps that grew
longer, or of ticks in which the rank worked while its peers waited. A hog in steps 65 to 92 was dated to 64 to 94, one in
66 to 71 to 64 to 71, and a stop of 2 s was measured as 2.000. If all of a tile's ranks lose their cores in ticks, the rows
show nothing, and the date is good to a beat.

## The length of ticks

A row costs about 3 µs and a block 10 ms, wherever they are handled. A leaf of 2,048 ranks with ticks of 320 ms gets 6,400
rows a second, which no placement makes cheap. So ticks grow with the run's age until it makes 200 rows a second, or they
are 1.28 s long, as all were after 21 minutes anyway. The price is detail in runs of a few minutes: 128 ranks get 640 ms
after 20 s, where they had 80. Runs of up to 16 ranks end up as before.

## Where the coding runs

Bytes of 128 steps of 32,768 ranks at full detail, over those with tiles of 2,048:

| Tile | MITgcm | AMReX | `tidewater` | The leaf's core, steps |
|---|---|---|---|---|
| 128: [on every host](../experiments/coding-on-every-host/README.md) | +16.5% | +23.3% | +41.5% | 1.0 to 1.5 |
| 512 | +6.0% | +5.2% | +9.1% | Not measured |
| **1,024** | +2.3% | +2.0% | +3.2% | 2.4 to 3.0 |
| **2,048** | 0 | 0 | 0 | 4.4 to 5.6 |

The size may grow by 3%, so tiles have 1,024 ranks where aggregators share the ranks' cores, and stay at 2,048 on spare hosts.
The root tells the two apart by the number of aggregators. Ranks on a three-dimensional grid [may lose more](codec-partners.md#larger-tiles).

Coding in the slack, on the core of a rank that waits, is not built. A balanced program has none, and it is the one that pays.

## Nobody hears from all

The root asked every aggregator for a reply, and there is one for every eight hosts. Heartbeats now go down the tree, and the
wave of progress is their reply. In the simulation, with a fan-in of 8, the root got 14 messages a second with 104 hosts and 16
with 1,000. The busiest aggregator got 19 and 32, since it works at more levels. A simulation of 10,000 did not finish in our time.
The root still writes each whole block, so its bytes grow with the run.

**What failed.** At first no relayed heartbeat asked for a reply. A deaf root whose only tile was its own got its wave from itself,
and led for 8 s more. Two seeds in 3,000 found it. Aggregators without nodes now always reply. And a root that promised its next
heartbeat sooner than usual made candidates stand before its lease was over, so the second won.

## Rounds

Leaves of a real run now start on a block's census and summary when its last row reaches them, as those of a replay did. So only
the encoding should wait for the slowest machine. The three rounds of messages remain, and we have not measured this on many machines.

## On 256 machines

One run of each kind, of 150 s, with 32,768 ranks and no spare core:

| Modelled loss, with a barrier every | 200 ms | 10 ms |
|---|---|---|
| Steps, before | 6.5% | 14% |
| Steps | 0.85% | 2.1% |
| The same, over the second block alone | 0.62% | 1.70% |
| Ticks, before | 6.6% | 12% |
| Ticks | 1.1% | 2.6% |

The targets of 0.5% and 1% are missed. The median agent takes 1.1 ms a second, but the slowest of 256 counts: 4 to 7 ms on a beat
on which they send, and 1 to 2 on the others. The slowest leaf takes 4 to 7 ms too, and 60 ms for a block. In the first block it takes 12 to 15
and 200, which we put down to touching its memory for the first time. The machines' calendars differ by up to 50 ms; taking that out of the logs
brings the 2.1% to 1.6%. Sending only on every fourth or eighth beat is what to try next. The root would then need another sign of a hang, which [rests](the-rest.md) give it.

## What is left

A host's agent and aggregator take about 2.4 ms for the 5,120 values of a second, or 470 ns a value. With eight hosts to a leaf it is 350 ns.
Most of that is on the beats: 128 rings in cold memory, and four wake-ups with TLS. The rest is the block.
