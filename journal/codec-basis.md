# A basis across regions, and spikes

Bytes a step without the lists; [codec-waits](codec-waits.md) says how they were measured.

| | tidewater | quiet | knapsack | hotspots | noisy | p4est | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| Each region alone, by its offsets in the same eras | 14,347 | 4,707 | 30,915 | 2,937 | 36,452 | 1,893 | 8,988 | 3,858 | 2,527 |
| Factors, with spikes left in | 5,909 | 1,094 | 10,186 | 812 | 27,862 | 1,851 | 5,035 | 1,662 | 877 |
| **Factors, with spikes cut off first** | **5,904** | 1,094 | **10,182** | 812 | **27,853** | **1,709** | **4,802** | **1,659** | 880 |

## The basis

**Problem.** Thirty-two work regions follow two or three causes. Coded alone, each pays for them again.
The first row also lacks the wavelet across ranks, which only factors have.

The components are weighted by what an error costs, not by variance. A region that is far inside its
bound counts little. Each phase's sum is one more column, since its error lands in the waits. Only the
loadings are stored. They are fitted to the decoded factors, so they absorb the quantiser's shrinkage,
and a region that runs every third step can use factors that it did not help to find.

**One basis for each tile, or for the block?** A shared one needs another message in the tree. Loadings
and phases take about 35 bytes a step on `tidewater`, 0.5% of the trace, so we did not build it.

Taking each region's own noise off the covariance first, and discounting factors that are really one
region, each changed the size by under 1% on most workloads, either way. Both were removed.

## Spikes

**Problem.** One value of 50 tolerances leaks into every factor, and from there into that rank's other
regions, which then all need corrections.

The encoder lowers a value that stands far above both its neighbours in time, before the transform.
That saves 8% on the measured set and 5% with heavy tails. On the patterns it is idle, because values
are capped at tenth place first, and the list has the big spikes anyway.

At first it cost `knapsack` 2%. A regrid in a block's last window has no later neighbour, and looked
like a spike on half the ranks. At the ends the margin now comes from the whole line's change.
