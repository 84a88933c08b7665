# A hang after the last step lowers the share of waiting, and a death lies after the run

**Found by** the oracle's new stops, hangs and deaths, by a model that did not write the analysis.

**How it showed** "Processes waited for 28% of the run", where they waited for 69%. Another run "took 2.37 s", and its ranks died at 2.82 s.

**Cause** The hang was in the run's length, but in no region's sum. And a short time after the last step was left out with no word.

**Fix** The hang's waiting counts for the regions in which the ranks were. If ranks died after the last step, the headline is of "these steps".

**Test** `test_a_hang_or_a_death_changes_no_other_sentence` in `tests/test_oracle_last_pass.py`.
