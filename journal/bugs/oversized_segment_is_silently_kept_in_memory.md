# A finished rank with over 128 MiB unsaved is "sealed", but its segment goes to no store and no disk, and nothing says so

**Found by.** An independent test of salvage, by a model.

**How it showed.** Trigger: a large ring, and a rank that finishes far ahead of another.

**Cause.** A segment too large for a message was not sent, and the disk was used only after a request to stop.

**Fix.** A segment that the stores cannot or will not take goes to disk at once.

**Test.** `tests/bugs/salvage/oversized_segment_is_silently_kept_in_memory.py`.
