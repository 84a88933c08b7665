# `diff` gave verdicts on totals that were only the length of what was read

**Found by** An independent test of the operator's tools.

**How it showed** `--steps 1s-4s` made a run three times as slow the `same`. A run in ticks that was killed half way was `faster`. Identical
timings were 539% `slower`, where one trace had wide windows.

**Cause** The totals decided, unless a run was cut short and had comparable steps.

**Fix** The totals decide only if they cover the same job. Otherwise an average step does, and in ticks the verdict is `unknown`. A range of
steps takes the rest of either run's windows in both.

**Test** `tests/bugs/diff/diff_by_time_is_always_same.py` and `tests/bugs/diff/diff_calls_unfinished_ticks_faster.py` and
`tests/bugs/diff/diff_steps_with_wide_windows.py`.
