# One unreadable sector makes readers refuse a whole trace

**Found by.** An independent test of the operator's tools and the readers.

**How it showed.** With an I/O error at one block's header, none of 1,280 steps could be read.

**Cause.** The error left the scan of the file. Only bytes that were read and failed their checksum counted as damage.

**Fix.** A read that fails is halved down to sectors, and those that cannot be read come as zeros, which fail their
checksum. If nothing can be read, the disk's error is still the one that is told.

**Test.** `tests/bugs/stores/unreadable_sector_loses_whole_trace.py`.
