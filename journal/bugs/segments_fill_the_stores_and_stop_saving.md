# Segments take all the stores' room, so the log cannot grow, so the segments are never settled. Saving stops for good

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Nothing fails, and each store has three times the run's budget. No later step is saved, and the run
does not end. Trigger: 24 hosts finish 1,500 steps ahead of the last one, and their agents seal those raw rows unasked.

**Cause.** A store took segments until its disk was full, and kept no room for the logs.

**Fix.** A store refuses a segment that would take the rest of a growing run's budget, and the agent writes it to
`--rows`. Evicting segments was rejected, since they were confirmed and their hosts may have gone. Always reserving the
budget was too: the default of 1 GB would shut segments out of every small disk. There they get half of the room at
most. See also [quotas](segments_fill_a_hidden_quota.md).

**Test.** `tests/bugs/stores/segments_fill_the_stores_and_stop_saving.py`.
