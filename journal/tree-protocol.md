# A tree that holds nothing

**Problem.** Rows must cross agents, leaves, inner nodes and a root, any of which may die, pause or
be cut off, and a failure should cost no window. No process may be counted twice. The seeded
simulation was going to lose, repeat and reorder every message, so the protocol could not lean on TCP.

## Where the only copy lives

| Option | Cost | Verdict |
|---|---|---|
| Leaves write rows to disk or to a partner before they acknowledge | 6.3 MB/s of writes or of extra traffic at the base size (32,768 rows of 192 bytes), and a second recovery protocol | Not built |
| Agents buffer rows | An agent's restart loses them | Not built |
| Rows stay in the ring until their step is settled | About 0.2 to 0.3 MB of memory for each process | Chosen |

With the last, everything between ring and store is a cache. That one fact removed every hand-over:
a leaf that takes over a tile starts empty and asks, and a new root reads two records of the log.

## The agent's exchange: stop and wait

A sliding window needs sequence numbers, a retransmit buffer and a reset handshake. We chose one
message in flight for each (agent, tile). The answer says, for each rank, the next step that the
leaf lacks, and the agent reads the ring from there. Loss, a restarted leaf, a moved tile and a
restarted agent are then the same case, and no code tells them apart. The feared cost was throughput:
4,096 rows (0.8 MB) a round trip. It never showed: the first end-to-end run moved 1,280 steps of
32,768 ranks in 12 s, verification included, and its profile was copying and coding, not waiting.

A repeat keeps its serial number. With a new one for each repeat, a leaf slower than the timeout
would never be heard at all.

## Plans travel as gossip

The root publishes one small plan: epoch, version, absent aggregators, settled steps. Owners are a
pure function of it, and every message carries the sender's newest. So the root talks to aggregators
only, never to 10,000 agents, and there is no "your plan is stale" message. Tasks, results and
progress count only between equal plans, and a parent joins exactly one result from each child of a
tree that depends on the rank count alone. That is the whole argument against double counting.

A new plan starts the block in progress again. At first that threw away all its coding, which we
judged cheap: 0.3 s at the base size, against the 1.5 s that it takes to notice a failure. On starved
machines it was not, and leaves now [remember their answers](load-or-failure.md#a-moved-tiles-cost).

## Three passes, one block at a time

The starting design had one pass up for presence, names and lists together. Widening broke that:
the lists of a widened window depend on the windows, which depend on the gaps. So a census
(presence, names, times) comes first, and then a survey and an encoding for each attempt. All three
are the same scatter and gather.

Only one block is in the tree at once, but leaves accept two blocks of rows, so the next one arrives
while this one is coded. That overlap keeps the cores busy without a second job's bookkeeping.

## Wrong guesses

- *Agents are cheap.* In a fast replay they took 55 of 137 processor seconds, looking at 32,768
  rings every 5 ms that had no credit to send anything. They now skip those.
- *Survivors should take over whatever is left.* See [failover-limits.md](failover-limits.md).
- *The deadline should apply to any late row.* A process that is 15 minutes late, with a live agent,
  is the very thing that users trace for, and nothing later could be saved without it anyway. The
  deadline applies only while an agent is silent.
- *Full rings mean that it is time for a gap.* After an outage every ring is full and agents
  reconnect a few milliseconds apart, so that rule would throw away all that the rings had kept. A
  gap also needs ten seconds in which nothing moved.
