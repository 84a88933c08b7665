# Three random stalls at even distances became periodic work

**Found by** An independent test of the day's fixes to the answers.

**How it showed** In about 1 of 25 short runs. `causes_bench` also named up to 0.8 points fewer causes.

**Cause** [A rhythm could begin and end anywhere](late_output_dated_from_step_0.md), so its missed beats cost little.

**Fix** It is cut short only if three or more beats are plainly absent.

**Test** `tests/bugs/report/three_random_stalls_make_a_period.py`.
