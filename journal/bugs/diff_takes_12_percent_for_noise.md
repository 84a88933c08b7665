# `diff` took 12% for noise where long and short steps alternate

**Found by** an independent test, by a model.

**How it showed** With 0.3% of noise, it allowed 18%.

**Cause and fix** See [facts in the readers](../facts-in-readers.md#the-noise-of-diff).

**Test** `tests/bugs/diff/diff_takes_12_percent_for_noise.py`, which fails without the fix.
