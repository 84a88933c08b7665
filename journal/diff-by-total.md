# Comparing runs by their total time

**Problem.** `diff` compared average steps. Where a library guesses the steps, a change can cut the same
job differently: a LAMMPS run that went from 4.9 s to 11.1 s was called 60% faster.

| Option | Fails when |
|---|---|
| An average step | The steps are not the same thing |
| The total | A run was killed early |
| A step if the steps' work is alike, else the total | A solver needs twice the iterations, and is called the same |
| **The total, and a step only for a run that did not finish** | A longer run of the same program is "slower". We accept that, and print the step beside it |

**Two budgets.** Without waits or step lists, a widened window's slowest rank is less than the sum of its
steps' slowest, so equal timings were 12% "faster". A range from the mean to that sum needs no decoding,
but would hide any real change smaller than the imbalance. Instead we sum a sample of the finer run into
the other's windows, and add the share that this hides.

**Noise.** Comparing 16 parts of B with those of A removes shared phases. That alone called three of six
equal runs different, because a warm-up step was a quarter of each and its own noise was clipped as an
outlier; long steps now have a term of their own. All ticks are equally long, so runs cut by the clock
first showed no noise at all; their parts are now compared by work. Equal LAMMPS runs on a busy machine
still differed by 8% and 32%, which nothing inside them showed except time off the core.

**A measurement, not a model.** Each step counted as at least its slowest rank's work, even against
the clock. Where ranks wait only for neighbours, delays overlap, so removing a barrier saved 38% and
`diff` saw nothing. The total is now the clock's, or the ranks' own sums. On 300 simulated programs the
change was wrong in 80 before, and in none after. The estimate for two budgets above was then needed only
without a clock and without waits. There the busiest rank's sum, which is the same at any width of
window, replaced its 160 lines. It does not see imbalance that moves, and says so.

**Noise, again.** The means of 16 parts took a rebalance that fell into some parts and not into others
for noise, and called a gain of 4% the same. A part is now its median step. One function gives the
error from parts and from single steps, without the clipping and its two constants.

**Names.** Samples named the functions inside `solve` in one run and not in the other, which read as
"solve +1043%". Folding every region that only one run has into its parent would hide a new phase, such as a
partition inside a regrid. So they are folded only where that makes the parent's change smaller. With
no common parent nothing can be known, and the change is marked as doubtful.
