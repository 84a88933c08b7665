# `diff` called a run faster that took half as long again

**Found by** An independent test of the day's fixes to the answers.

**How it showed** One run had no waits and had lost its lists, and the other waited for imbalance that moves.

**Cause** [The one measure for both](diff_mixes_two_measures.md) is blind to that imbalance, and still gave a firm verdict.

**Fix** The verdict is `unknown` if a run is known to have taken a tenth longer than its busiest rank's work.

**Test** `tests/bugs/diff/diff_drops_recorded_waits.py`.
