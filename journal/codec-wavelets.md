# Which wavelets

Bytes a step without the lists; [codec-waits](codec-waits.md) says how they were measured.

## Across ranks

**Problem.** Load comes in runs of ranks with sharp edges, which suits Haar. Image coders use longer
filters, and a refinement front on a regular grid is smooth.

| | tidewater | quiet | knapsack | hotspots | noisy | p4est | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| None | 6,024 | 1,135 | 10,184 | 884 | 28,035 | 1,795 | 4,788 | 2,250 | 2,191 |
| Haar | 5,907 | 1,086 | 10,180 | 818 | 27,860 | 1,716 | 4,798 | 1,878 | 873 |
| CDF 5/3 | 5,960 | 1,128 | 10,193 | 838 | 27,980 | 1,742 | 4,817 | 1,720 | 1,373 |
| CDF 9/7 | 5,906 | 1,099 | 10,195 | 814 | 27,883 | 1,712 | 4,810 | 1,662 | 1,389 |
| **Haar or 9/7, for each line** | 5,904 | 1,094 | 10,182 | 812 | 27,853 | 1,709 | 4,802 | 1,659 | 880 |

In every row a line may also go without a wavelet. We had expected Haar to be enough, and on the
patterns it is. But 9/7 saves 12% on `front` and costs 59% on `particles`, whose hosts of 32 ranks
line up with Haar's blocks. So the encoder picks for each line, by a rough count of bits. 5/3 never
won: it is too far from orthogonal for one quantiser step.

The wavelet across ranks matters less on the patterns than we assumed, 2% on `tidewater`, because
three tenths of a rank's load is its own and most bytes are noise.

## In time

| | tidewater | quiet | knapsack | hotspots | noisy | p4est | graph | front | particles |
|---|---|---|---|---|---|---|---|---|---|
| Haar that halves the block | 8,194 | 2,260 | 15,841 | 1,380 | 29,411 | 1,698 | 6,596 | 1,667 | 868 |
| **Unbalanced Haar on a learned tree** | 5,904 | 1,094 | 10,182 | 812 | 27,853 | 1,709 | 4,802 | 1,659 | 880 |

A regrid changes every rank at once. The usual Haar pays for it at up to six levels, and a tree that
splits there pays once. `p4est` regrids every 16 steps, in line with the halves. The tree comes from
Ward's clustering of the windows, and may join windows that do not touch, such as every third step.

A long era does not get the finer step that an orthonormal transform would give it. Under a bound on
the largest error, a quiet era of 50 windows needs no more precision than one of 5.

## Above the tiles

Inner nodes lift the tiles' means with integer Haar, so a leaf knows the means that a reader will get
before its parent runs. They also carry total work for each 64 ranks, which only the overview uses. We
considered predicting the first factor from it, but those are 16 of its 1,024 coefficients. All inner
sections together take 25 to 80 bytes a step.
