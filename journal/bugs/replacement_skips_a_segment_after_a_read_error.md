# A replacement leaves out the segments that its peer fails to read for a moment

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Segments lay on stores 0 and 1. Store 0 was replaced while store 1's reads failed for 3 s, and `runs`
showed it serving with nothing behind. After store 1 had been replaced too, only the two retired folders had the
segments. `close` ended the run after 16 of 400 steps, with no warning.

**Cause** `SegmentShelf::get` answers a failed read with no bytes, which `SegmentRefill::on_message` (src/store) takes
for a segment that was dropped.

**Fix** The answer has the read's error. The store copies the other segments, and then goes through that peer's list
again every 0.5 s until a pass leaves none unread. Meanwhile it is `recovering`, and `runs` names the file. The cost is
that a segment whose only copy can never be read keeps it so until that file is removed. It serves every run all the
same.

**Test** `tests/bugs/stores/replacement_skips_a_segment_after_a_read_error.py`.
