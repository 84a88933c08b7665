# A hang is told as a change for the better, and its start as a stall

**Found by** the oracle's new stops, hangs and deaths, by a model that did not write the analysis.

**How it showed** In ticks, the timeline said "It got better: 37% before, 0.0% after", where nobody worked afterwards. The rank that was stuck also had a finding of stalls.

**Cause** Only the searches for causes left the hang out. And a rank gets stuck before the last of the others begins to wait, which is where the hang is dated.

**Fix** A change is sought before the hang. Stalls of the awaited ranks that run into it are dropped.

**Test** `test_a_hang_or_a_death_changes_no_other_sentence` in `tests/test_oracle_last_pass.py`.
