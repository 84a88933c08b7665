# `close` ends a run for good without its sealed rows, on the word of a store that has not yet copied its segments

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It exits with 0 and no warning, though a store that is only down has them all. Trigger: hosts seal
their rows while store 2's disk is full. Store 0 loses its disk, and store 1, which reads slowly, is killed before store
0 has the segments again.

**Cause.** A store listed its segments before it had copied its peers', and any two lists counted as whole.

**Fix.** Such a list is marked as partial. It takes two whole lists, or all three, to end a run.

**Test.** `tests/bugs/salvage/close_trusts_a_recovering_stores_list_of_segments.py`.
