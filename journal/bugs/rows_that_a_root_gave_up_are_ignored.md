# Kept rows that a root had given up were ignored, and deleted

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** A root gave up on a host at its deadline. With all hosts' rows, `close --rows` said that the run
"takes no more rows", and wrote the gap. By the code, `run` would have called that trace verified, and deleted the rows.

**Cause** Salvage only went on after a log's last record, and nothing compared its gaps with the kept rows.

**Fix** `can_fill_gap` asks of each record with a `missing` gap whether the kept rows have all that any rank recorded
from there on. If so, the file is made anew from that record. `run` deletes kept rows only if no such record is left,
and none of them is unread beside a gap. The stores' copy keeps its gap. Rows of only some hosts fill nothing, since the
others have freed theirs.

**Test** `tests/bugs/salvage/rows_that_a_root_gave_up_are_ignored.py`, and `Salvage.FindsKeptRowsThatARootGaveUp` in the
simulation.
