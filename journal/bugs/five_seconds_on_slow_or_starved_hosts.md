# Saving took over 5 s to resume where links open slowly or cores are starved

**Found by** the fault suite, and runs on many machines.

**How it showed** 7.0 s with three roles paused on 1,000 machines, 5.3 s over 100 Mbit/s under load, and 5.1 to 7.6 s on starved
cores. With 14 times more processes than cores, saving fell behind for good. That is also why `storm_with_short_blocks` had once
failed.

**Cause** A new root, and a moved tile's agents and parent, first had to open their links. And a block takes about as long
however few steps it has, so a tracer that cannot keep up with short blocks never caught up.

**Fix** Five seconds after each move, the roles open the links that any one further failure would need: the first three
candidates to all aggregators and the stores, and each agent and parent to the aggregator that would get its tile. With links
that take up to 10 s to open, a simulated block is then saved within 2 s, where it took 6 to 14. It costs each agent one more
idle connection, most aggregators about ten, and those three two for each aggregator.

A run that is 10 s behind joins its short blocks, up to 64 steps. On one core beside two busy loops, `storm_with_short_blocks`
was stuck before, and passes now.

Several failures at once still need new links, and timeouts still grow with the load on purpose. No data is lost while the rings
last.

**Test** `Failover.HoldsUpNoBlockForFiveSecondsThoughNewLinksTakeTenToOpen`, which fails without those links;
`BlockClock.JoinsShortBlocksOnceItIsTenSecondsBehind`. `Failover.MovesFewNodesThoughANewRootsLinksTakeTenSecondsToOpen` has
links that close when idle, and now allows 30 s and six plans in place of 56 s and eight.
`Failover.IsExpectedToHoldUpABlockForLongerIfSeveralFailOverSuchLinks` shows what is left.
