# Two broken links stopped saving

**The problem.** The fault scenario `broken_links` failed with seed 948411. A host was cut from its leaf, and at the
same time another aggregator was cut from the root. Nothing was saved in 120 s, where the promise is 5 s. The root's log
showed that it dropped the second aggregator at once, but never suspected the leaf.

**The cause.** An agent that misses its leaf asks four aggregators in turn, and accuses the leaf once the others have
answered for 2.5 s. An agent can be cut off together with an aggregator, whose answers say nothing against the leaf. So
each answer from one that had lost the root began that time anew. Here one such answer came in each round.

**A wrong guess.** Three of the four aggregators had been benched just before, so we first looked in the root's choice
among benched ones. But the root logs each new suspect, and it had logged none.

| Option | Result |
|---|---|
| Treat all answers alike | Not built. After a rack's cut heals, its agents would accuse healthy leaves, which `HealedCut.GetsNoHealthyLeafAccused` forbids |
| Begin anew only at the first such answer | Not built. The agent would then allow its link 8 s to open, which is over the promise |
| Begin anew only if no aggregator that has a root has answered for 2.5 s | Chosen |

**Measured.** A new test in simulated time makes both cuts, and requires that the tile moves within 5 s. It failed in
10 seeds of 10 before the change, and in none after it. Three replays of the real scenario then passed beside a whole
CI run, and their slowest recoveries took 3.4, 3.6 and 4.6 s. The seed is in `tests/faults/seeds.txt`.

**The cost.** A cut that holds an agent and an aggregator together for only 3 or 4 s may now get a healthy leaf
accused as it heals. That moves its tiles for 30 s and loses no row. In the simulation, with that one link 3 s later than the rest, it happens after cuts of up to 2 s, and never after those of 2.5 to 9.5 s.
`HealedCut.IsExpectedToGetALeafAccusedIfItWasShort` shows it.
