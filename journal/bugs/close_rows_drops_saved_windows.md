# `close --rows` turned saved windows into a gap, without a word

**Found by** an independent test of the stores and the operator's tools.

**How it showed** With the folders moved, the name misspelt or one lagging folder, all 64 saved steps were a `ring_full`
gap, and the status was 0.

**Cause** Salvage had several paths, and each took whatever it could read for all that was saved. To the tree, a freed
row looks like a dropped one.

**Fix** `store/remains.h` now gathers a run from folders and live stores, and says whether two current stores or an end
vouch for it. `launch/wholeness.h` is the one rule for a whole trace, and marks any other in its end. The rings are a
witness too: what they have freed must be in the copy. Leading gaps of such a file get the new cause `out_of_reach`,
which earlier readers call `unknown`. It is written into the finished file, since a gap record made beforehand would
have needed a header and the schedule of ticks. `close` refuses if it finds nothing of the run; with only `--rows` and
`--out` it takes the rows alone.

**Test** `tests/bugs/salvage/close_rows_drops_saved_windows.py`, `tests/test_golden_store.py`, and the table in
`tests/bugs/salvage/every_ending_keeps_its_windows.py`.
