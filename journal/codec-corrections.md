# Corrections and offsets

**Problem.** A transform makes the mean error small, and the promise is about the largest. SPERR
decodes, compares and corrects the outliers. We do the same, but here that stage holds most of the
bytes, so it is worth more than an afterthought.

Bytes a step without the lists; [codec-waits](codec-waits.md) says how they were measured.

| | tidewater | quiet | knapsack | hotspots | noisy | p4est | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| Corrections alone | 6,492 | 1,996 | 11,073 | 1,150 | 28,603 | 1,692 | 5,333 | 1,671 | 1,166 |
| **Offsets for each era, then corrections** | 5,904 | 1,094 | 10,182 | 812 | 27,853 | 1,709 | 4,802 | 1,659 | 880 |
| And each correction drags the next ranks | 5,904 | 1,094 | 10,182 | 812 | 27,853 | 1,712 | 4,821 | 1,658 | 851 |

**Offsets.** A rank that is off for a whole era should pay once. The encoder does not store its mean
error. It tries five values near it, counts the corrections that each would leave, and takes the
cheapest. We expected coarse steps to win. Fine ones did, because they let the count place the bound
around the very samples that occurred.

**Dragging.** In the measured set a slow spell covers a run of ranks, and a model in NumPy promised 8%
from predicting each rank from the one before. The real gain was nil: the contexts and the wavelet
already had it. It made the encoder serial, and is kept as a patch. A shift for each whole line saved 1%
there, but would move idle ranks too, so it went as well.

**Coarse timers.** With a 4 ms tick and a tolerance of 1 ms, strides of 2 ms land between values that
can occur. The encoder looks for a common divisor, and strides from tick to tick. On `tidewater` read
through such a timer, at 8,192 ranks, that took 30,630 to 18,287. What remains is the tick's own rounding.

**Certainty.** Predictions are floats, in a fixed order of operations. Floats clear a value only with a
margin for their rounding, and integers decide the rest. An exhaustive test of the strides on small
numbers found a gap of one nanosecond, where the short strides meet the full ones, that random grids
had missed.

## The one aim that we missed

`p4est_kernels` takes 2,297 bytes a step as a whole file, against an aim of 2,200 and SZ3's 2,875. The
lists take 575. Two regions take 1,100: their noise is three to five times the tolerance. The NumPy
model, with its parameters for nothing, needs 1,100 for those two as well. Five more ideas gave 2 to 20
bytes each, and cost other workloads as much or weakened the rule for light ranks.
