# After a jump of the calendar, another run swept a live job's rings

**Found by** A reading of the code.

**How it showed** A job whose supervisor was late saved 0 of 150 steps.

**Cause** The sweep went by the folder's calendar time and its lock.

**Fix** It also asks the rings, by the monotonic clock, and leaves a folder in which any process was alive within the
hour.

**Test** `sweep_takes_a_live_folder.py`.
