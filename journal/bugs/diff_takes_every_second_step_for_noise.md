# `diff` takes a change in every second step for noise, up to 18%

**Found by** an independent test of the readers, by a model.

**How it showed** Steps vary by 1%. In B, every second step takes 30% longer, as with a diagnostic or a finer level that runs every other step. "B shows no clear change: ... (+15%)". Over 2,000 steps a change of 5% is still the `same`, and so is one of 15% in a program that always alternates. At every fourth step the same loss is found, with an allowance of 0.5%.

**Cause** `times_of_parts` takes each part's median step. Where two lengths alternate, that flips between them with the part's number of steps, and `standard_error` takes the flips for chance.

**Fix** A part goes by the mean of its middle half, which does not flip. Where neighbours differ three times as much as parts that are two apart, the latter give the noise. The allowance is now 0.5%.

**Test** `tests/bugs/diff/diff_takes_every_second_step_for_noise.py`.
