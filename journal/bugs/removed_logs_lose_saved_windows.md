# Removed logs lose saved windows

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** A program compressed the `*.log` files below its output folder after 400 of 600 steps. The 384 that had been saved became a gap.

**Cause** `GuardedFolder` holds the removed files, but puts them back only if the whole working folder has gone.

**Fix** None yet: it is open.

**Test** `tests/bugs/launch/removed_logs_lose_saved_windows.py`.
