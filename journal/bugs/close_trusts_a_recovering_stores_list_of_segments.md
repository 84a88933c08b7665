# `close` takes a recovering store's list of segments for complete

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Segments lay on stores 0 and 1. Store 0 lost its disk, and store 1 was killed after store 0 had copied
the log but not the segments. `close` ended the run without them. It stayed so once store 1 was back.

**Cause** `SegmentShelf` answers LIST while `SegmentRefill` is still at work, and `fetch_segments` in
src/store/segment_client.cc takes any two lists for all that there is.

**Fix** It is not mended yet.

**Test** `tests/bugs/salvage/close_trusts_a_recovering_stores_list_of_segments.py`, which is expected to fail.
