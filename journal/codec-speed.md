# Decoding noise faster

**Problem.** The [stepwise mode](codec-noise.md) decoded the measured runs only as fast as SZ3, and a quarter slower with AVX2
alone. We blamed the reader's refitting of the writer's models. But a profile gave lessons only a sixth of the time, and
no loop over 11%. So even free lessons could not give the 1.6 times that we needed. Every stage had to shrink.

Sizes are bytes a step without the lists. Instructions are those of decoding `amrex357` with AVX2, counted by Callgrind,
because times on the shared machine varied by a factor of two.

| Design | mitgcm357 | amrex357 | Million instructions |
|---|---|---|---|
| Floats | 614 | 964 | 197 |
| 16-bit integers, with "farther" as a fourth symbol of the packed coders | 619 | 966 | 130 |
| One regression for a miss, and straight hints in place of logarithms | 620 | 975 | 110 |
| **A floor under a line's scale, 14 lessons, and only the stronger surprises** | **611** | **985** | Not counted |
| That with a lesson at every line ([`every-lesson`](../experiments/codec_variants/README.md)) | 606 | 964 | About 1.4 times the time |
| That with a network of 16 units on the odds (`network`) | 610 | 978 | Over 40 times the time, in scalar code |

Sending the fitted weights was not built. By our count they would take 2% of the bytes, save a sixth of the reader's time, and cost the
writer a second pass, when it had no time to spare either. Nor was rANS in 16-bit lanes: its writer must divide, and go backwards.

## What made it possible

- **A span of 256.** A cell is exactly 256 integers, so rounding a value to them loses nothing. Where the bound is so tight
  that a line would overflow, a cell is fewer integers. At bounds of 0.5% and 0.1% MITgcm takes 1% and 2% more than in floats.
- **Odds as half a float.** A 16-bit logit, shifted up, is a float of its own power of two. So the range coders need no table.
- **Far cells.** MITgcm asked 37 flags a line, one by one, and 6% of them said yes. Now only those that say yes leave the packs.
- **Sums of integers** have no order, so they need no fixed lanes. Curvature goes in as its root on both sides of a product,
  which keeps the matrix positive however the integers round.

## Wrong guesses

- **The hints must be logarithms.** Each cut off at one limit and weighed as it is did as well, to 0.1%.
- **Each side needs its own weights.** The learned ones were alike for both sides, and on all inputs. One set cost 1% on AMReX and saved 0.7% on the p4est kernels.
- **More hints would buy room.** The line's spread, and how noisy the window had been so far, gained nothing. Dropping the
  region's share of misses gained a little: with few lessons, each weight costs more to learn than it gives.
- **The lines were being fetched ahead.** They were not. g++ saw that a function of prefetches has no effect, and dropped its calls.
- **A search would find better constants.** Over 57 of them, on AMReX, the p4est kernels and a public trace, it gained 0.2%. The 1% that paid for
  fewer lessons came from reading the dearest lines: a wait that is ten times its usual size had a scale that was far too small.

The first weights were read off fits to these same runs, and the floor was chosen on MITgcm. Of the inputs that had no part in any of this,
LAMMPS went from 4.6 to 3.9 bytes a step and ERA from 8.2 to 5.4, since small tiles now start only the coders that they use.
The public ByteDance trace went from 61.5 to 66.3, and stretched AMReX from 4,442 to 4,554.

## The wavelet mode

A third of `tidewater`'s decoding was the waits, and much of that their flags, which loaded and stored the range coder for each.
A run of clear flags now stays in registers. With strips padded to 8 lanes in place of 16, decoding takes 7% fewer instructions, and was
16 to 37% faster in four comparisons on a busy machine. On the whole 32,768 ranks, three more ranged from 21% slower to 39% faster. The bytes are the same. Coding the count of a rank's corrections and then their places might save more, and was not tried.

The p4est kernels had grown by 3.9% since release 1.0, all of it in the lists of stalls. The writer won back more than a point with no change of format:

| Change | Bytes a step in the wavelet mode |
|---|---|
| None | 1,716 |
| Windows that do not touch are joined less readily | 1,691 |
| No offsets where they leave most corrections, and those are many | 1,675 |
| More evidence for an era and for a rare coefficient | 1,671 |

Without its second condition the rule for offsets cost `graph` 2.5%. These were chosen on the kernels, and checked on nine other inputs, none of which grew by over 1%.
The gain is not smooth in the last two constants: some nearby values give 1,712.
