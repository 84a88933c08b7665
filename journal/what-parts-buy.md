# What three parts of the encoder buy

**Problem.** The product had doubled in size, and three searches in the encoder had never been priced alone. Each was turned off in turn.

| Part | Without it | Decision |
|---|---|---|
| The search by least squares for a phase's regions, 120 lines | No change on four measured runs, and on 36 made-up ones that list their regions in the order in which they run, as a recorder does. 22%, 10% and 0% more on three whose columns we shuffled | [Moved out](../experiments/codec_variants/README.md) |
| Learned partners, 430 lines | No change on the measured runs, whose waits are too noisy. 11 to 81% more on `tidewater` with other neighbours, and 137% more on `graph` | Kept: an adaptive mesh on a quiet machine has just such neighbours. It [no longer starts](codec-modes.md#partners-that-were-not-there) on noise |
| The writer's search for stalls | The table below | Kept, and made quicker |

Later we turned off the smaller searches one by one, on 36 workloads. Figures are the mean growth, and the worst.

| Without | Growth | Decision |
|---|---|---|
| A second and third round of the search for neighbours | None | Removed |
| A second and third parent of a level in the stepwise mode | 0.3% on measured runs; 7% where that mode loses anyway | Removed |
| That search for neighbours altogether, leaving them to the graph | 3.7%; 81% | Kept |
| The measure of the work's errors, for a multiple of the wait's noise | 0.5%; 3.4%, and 2.7% on `tidewater` | Kept |
| The wavelet mode's own choice of guards, for the other mode's | 1.3%; 9% | Kept |
| The choice between two offsets of a wait, for rounding | 1.7%; 5% | Kept |
| CDF 9/7 | 0.5%; 14% | Kept |
| Cutting off spikes | 1.1%; 11% | Kept |

`bench/over_budget.py` planted 150 large and 150 small stalls in MITgcm, in step at 8,192 ranks. The reader could decode all of that trace, which it cannot for twelve hours.

| Stalls listed: large, small | With the search | Without |
|---|---|---|
| Full detail | 150, 120 | 150, 112 |
| Waits summed | 150, 112 | 150, 84 |
| Work summed too | 150, 90 | 82, 44 |

Examining a quarter as many jumps lost 4% of the small stalls over budget, so we did not.
