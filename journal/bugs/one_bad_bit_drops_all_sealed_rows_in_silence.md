# One bad bit in a segment makes `close --data` leave out every sealed step of every rank, with status 0 and no word

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The trace has no gap and no mark, so nothing tells the operator that the third folder would give it
whole. With `--rows NOWHERE --if-any` the same folders give all steps but one, a warning and status 1. Trigger: the
aggregator is killed, and the hosts are given back while store 2 is down. One bit of store 0's copy flips, and the run
is closed from the folders of stores 0 and 2.

**Cause.** `close` used the segments only if no copy was in doubt, and dropped the doubt.

**Fix.** It salvages the damaged copy if there is no other, marks the end, warns and exits with 1. A live store no
longer forgets a damaged copy, and gives it apart from sound ones.

**Test.** `tests/bugs/salvage/one_bad_bit_drops_all_sealed_rows_in_silence.py`.
