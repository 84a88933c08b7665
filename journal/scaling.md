# What scale showed

**Problem.** The design says that time to save grows slowly with ranks and that tracing leaves the
application alone. We measured both on one idle machine of 32 cores. The current figures are in
[docs/performance.md](../docs/performance.md); this page has what led to them.

## The idle roles were the disturbance

We expected the recorder and the agent to be the cost. They are 0.01% of a host. The first
benchmark could show nothing else: untraced runs on a virtual machine differ by 5%, the slowdown
came out as +1.4% (-0.4 to +3.2), and the 20 ms control was lost in the noise too. So each rank now
also reads the kernel's count of its waiting for a core, which does not vary with the processor's
speed. Its interval is six times narrower, and showed that some rank lost 2.6% of every step.

Three stores and two aggregators each woke 50 times a second to look at their timers. Under a
barrier, what one rank loses all may lose, so a cost counts against one core, not against 32.

| Timers | Wake-ups of a store, a second | Longest wait for a core | Slowdown |
|---|---|---|---|
| 20 ms everywhere | 63 | 2.6% (2.4 to 2.8) | +0.9% (-0.1 to +1.9) |
| Stores 100 ms, aggregators 50 ms | 25 | 1.5% (1.3 to 1.7) | +0.4% (-0.9 to +1.6), and 56 ms at the start |

We kept the second. The rows are not quite comparable: the first spreads the tracer's start over a
run of 6.6 s, and the second counts it apart. Counted in, it is +1.1%, so the wall clock alone shows
no gain. A tiny run still takes 0.2 s, and a failover 2 s. The wake-ups that remain are mostly the
root's ten heartbeats a second to each store. A lower priority for these roles was not tried: with
ranks that spin, it would starve them into failovers.

## Hosts cost more than ranks

The same 32,768 ranks cost aggregators and stores 0.14 of a core on 256 hosts and 0.30 on 1,024,
though the second figure is from a busier machine and the faster timers. In a profile of an
aggregator between blocks, 45% is system calls, and 27% is sending alone: every message of rows gets
a credit in reply. Replying to fewer would save that, but the reply is also how an agent notices a
dead leaf, so we left it.

10,000 agents ran at the first attempt. Our harness did not: while it sampled 10,000 processes the
run passed its time limit, so that size is measured with `ps` and the aggregators' logs.

## The tree against one aggregator

At 32,768 ranks one aggregator is only twice as slow as the tree, less than we guessed. What rules
it out is memory: 17 MB a tile, so 2.2 GB at 131,072 ranks, where the tree's root stays at 230 MB.

## A million ranks on 32 cores

Three runs kept up with one step a second, with no gap, in under 90 GB where we looked. Between
blocks the machine is 87% idle. Coding a block takes 4 s once it is due, yet the block is saved 13 to
26 s after its last row. In one run of three blocks the log shows five elections and 23 changes to
the set of absent aggregators, with no fault injected. Our reading is that over 500 coding threads
on 32 cores starve the heartbeats, tiles move, and the block is sent and coded again until the
failure timeout has doubled enough. That timeout returns to 1.5 s with each saved block, so the next
block repeats it. [That is mended.](load-or-failure.md) With a core for each tile we saw no such delay.
