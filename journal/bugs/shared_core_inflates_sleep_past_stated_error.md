# On a shared core, a function that sleeps got far more than its time and stated error

**Found by** an independent test of the new booking.

**How it showed** 6.0 s were saved as 9.0 s, give or take 0.74.

**Cause** The time for which the rank queued for its core was dealt out to all names, sleep included.

**Fix** It goes to those that ran. Some may have followed a waking, so where a stretch sleeps, all of it also counts in the stated
error.

**Test** `tests/bugs/function_names/shared_core_inflates_sleep_past_stated_error.py`.
