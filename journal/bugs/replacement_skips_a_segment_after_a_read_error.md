# A replacement leaves out the segments that its peer fails to read for a moment

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Segments lay on stores 0 and 1. Store 0 was replaced while store 1's reads failed for 3 s, and `runs`
showed it serving with nothing behind. After store 1 had been replaced too, only the two retired folders had the
segments. `close` ended the run after 16 of 400 steps, with no warning.

**Cause** `SegmentShelf::get` answers a failed read with no bytes, which `SegmentRefill::on_message` (src/store) takes
for a segment that was dropped.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/replacement_skips_a_segment_after_a_read_error.py`, which is expected to fail.
