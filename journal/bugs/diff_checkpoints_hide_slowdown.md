# `diff` missed a slowdown of 15% beside checkpoints that go by the clock

**Found by** An independent test of the day's fixes to the answers.

**How it showed** "No clear change", with 19% allowed for noise.

**Cause** [The allowance for random stalls](diff_ignores_stalls_in_noise.md) took checkpoints in different steps for chance, and covered a
change of every ordinary step.

**Fix** Long steps excuse no more than their own sums differ by. Widened windows are left out of that, since windows of unequal width had
looked like long steps.

**Test** `tests/bugs/diff/diff_checkpoints_hide_slowdown.py`.
