# `status` and `runs` showed no problem while two stores' disks hung

**Found by.** An independent test of the operator's tools.

**How it showed.** Nothing was saved for 73 s, and `status` exited 0.

**Cause.** A store reported only writes that had failed.

**Fix.** It also reports that it has finished no write for 10 s while one is under way. That changes what `status` says, but neither `close` nor a
simulation gives up for it, since a slow disk may cost only time.

**Test.** `tests/bugs/stores/status_says_hanging_disks_can_save.py`.
