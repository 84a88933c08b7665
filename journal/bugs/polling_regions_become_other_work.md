# Time in a program's own regions was saved as `other work`, if they polled

**Found by** a second independent test of the MPI library.

**How it showed** 23 to 45% of 40 regions' time was `other work`.

**Cause** Work between polls was taken out of its region into a meter, and past the last meter into the shared one.

**Fix** [There is no such meter any more](sleep_elsewhere_turns_work_into_waits.md): that work never leaves its region.

**Test** `tests/bugs/polls/polling_regions_become_other_work.py`.
