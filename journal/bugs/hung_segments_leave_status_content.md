# Disks that hang on segments show in neither `runs` nor `status`

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job's aggregator had died, and its agents handed their rows to three stores whose every sync hung.
20 s later `runs` showed three serving stores with no problem, and `status` exited with 0. 5 of 5. docs/stores.md says
that both show a hanging disk after 10 s, and docs/cluster.md that `status` exits with 1 if two stores cannot write. No
rows were lost.

**Cause** `SegmentShelf::put` (src/store/segment_shelf.cc) calls `Context::offload`, and `held_up_for` counts only
`Context::write`. From reading, a read that hangs, such as the scrubber's, does not count either.

**Fix** A segment's write counts among those that can be held up. Reads were [mended later](hung_reads_leave_status_content.md).

**Test** `tests/bugs/stores/hung_segments_leave_status_content.py`.
