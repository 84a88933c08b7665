# Reads that hang show in neither `runs` nor `status`

**Found by** what [an earlier fix](hung_segments_leave_status_content.md) left.

**How it showed** A store that could serve no reader and check no log was listed with no problem.

**Cause** A store timed only its writes.

**Fix** It times its reads too, and names one that has hung for 10 s. `status` still exits with 0, since such a store can save.

**Test** `tests/bugs/stores/hung_reads_leave_status_content.py`, which failed before.
