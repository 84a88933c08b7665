# In ticks, a time limit that falls into an ordinary output is called a hang

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 0 writes for 4 s after every 50 passes, while the others wait. The job is killed 3 s into its third output. `report` says "Hang: rank 0 did not come out of output ... Look there for a loop that does not end", though both earlier outputs were longer.

**Cause** `find_hang` in hang.cc takes any last wait of 2 s for a hang, and does not compare it with the waits that ended.

**Fix** The hang must last twice as long as any earlier stretch of ticks, after the set-up, that one rank spent in that region and another in that wait.

**Test** `tests/bugs/report/time_limit_in_an_output_is_a_hang_in_ticks.py`.
