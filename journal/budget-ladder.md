# Finding the rung that fits

**Problem.** Noisy timings need more than their share of the budget, so most blocks of such a run
take several attempts, each a pass over the whole tree. The search should be short, survive a change
of root, return to full detail at once, and tell the user what full detail would have cost.

Bytes a step on each rung, for the first 64 steps of `simulate` at 32,768 ranks, with the codec of
commit c993588:

| Pattern | 10% | 25% | No region bound | 2 steps | 4 | 8 | 16 | 32 | 64 | 64, no step lists |
|---|---|---|---|---|---|---|---|---|---|---|
| tidewater | 6,339 | 6,187 | 6,202 | 4,849 | 3,422 | 3,175 | 2,568 | 2,203 | 1,771 | 460 |
| quiet | 2,117 | 1,989 | 1,954 | 2,615 | 2,232 | 2,031 | 1,829 | 1,641 | 1,545 | 398 |
| noisy | 27,685 | 26,787 | 26,098 | 12,247 | 6,184 | 4,117 | 3,223 | 2,730 | 2,299 | 462 |
| incompressible | 798,846 | 798,847 | 785,900 | 367,347 | 166,908 | 77,132 | 37,303 | 18,700 | 9,344 | 7,311 |

The ladder does not fall steadily. On `quiet`, windows of two steps cost more than windows of one,
because the windows' lists come on top of the steps'. That rules out a binary search.

| Search | Attempts on `incompressible` | Weakness |
|---|---|---|
| Every rung in turn | 8 | Slow when far over |
| Start one rung above the last block's | 2 | Takes up to nine blocks to regain full detail, and never learns what full detail costs |
| Start at full detail, and pass over rungs that would have to save more than four times each | 5 | The first attempt is the dearest |

We chose the last. It needs no memory, so a new root behaves exactly like the old one, and the first
attempt's size is the figure behind "a budget of 2.3 GB would have kept full detail". An attempt
that is over the limit sends only its size up the tree, so the root never holds it.

**Wrong guess.** The table suggests that the region bound hardly matters, and the first version
passed over its rungs like any other. But where one large region sits beside small noisy ones,
dropping that bound saves nearly everything, so such blocks would have been widened for nothing. That rung is
now always tried.

## Pace

The allowance is cumulative: a line from zero to 90% of the budget at the planned end, less what was
spent. A fixed allowance for each block would throw away what quiet hours save. Past the plan the
line is 1 - 0.1/x of the budget at x times the planned length, which is "half of the rest for each
doubling" without steps in it.

With a plan in seconds, the default of 12 hours allows 21 kB a second. By arithmetic, a ten-second
trial with millisecond steps would be widened while 99.98% of its gigabyte went unused. Such a plan
therefore starts 5% of the way along. A plan in steps is the user's own word, and gets no head start.

## No plan at all

That head start was not enough. 16 ranks with 40 regions and 1,000 steps a second lost 27,456 of
120,000 steps to the budget in two minutes, with 95% of it unused. They need 128 MB at full detail.
A 12-hour run of the base size must still get 90%. The allowances of four curves, by arithmetic:

| Share of the budget | At 2 minutes | Earned a second at 10 minutes | At 12 hours |
|---|---|---|---|
| A line from 4.5% | 47 MB | 20 kB | 20 kB |
| A line from 30% | 302 MB | 14 kB | 14 kB |
| 5% for each doubling of the length | 475 MB | 120 kB | 1.7 kB |
| From 27%, with the square root of the time | 303 MB | 62 kB | 7.3 kB |

The second drops a busy run from full detail to almost nothing in one step. The third starves the
last hours of a long run that is over budget. We chose the last, and that run now keeps every step at
full detail. A known time limit keeps the first, since an even pace is best for a run that uses it.

## Wider than a block

The ladder used to end at one window of 64 steps. Summing steps in the agents would go further, but
needs a second kind of row and a change of stride that all hosts agree on. Instead the root orders a
longer block, and leaves sum its rows into one window. The rings must hold them until it is saved
either way.
