# Export of a long window does not replay

**Found by** An independent test of the readers, by a model.

**How it showed** `replay` refused an export with a widened window of over 39 hours.

**Cause** A window's sum was held against the limit of one step.

**Fix** Each step's share is.

**Test** `tests/bugs/import/export_of_a_long_window_does_not_replay.py`.
