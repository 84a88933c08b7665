# A lost disk that came back after its run had gone on made the run unreadable

**Found by.** A further test of [two lost disks](two_disks_restored_from_backups_unmarked.md).

**How it showed.** The run was closed after the loss, and then one store started on its first folder again. Readers
refused the run for good, and `runs` showed the other two as behind.

**Cause.** Both logs had one origin, so the longer passed for the further, though their last records differed.

**Fix.** A store that votes in a run that may lack records notes where, as `forked_after`. A starting store that is
past that point, and has not heard of it, sets its log aside, where readers can still have its windows. If nothing was
saved since the loss, its records come back instead. That now takes [proof](../saved-records-stay.md).

**Test.** `tests/bugs/salvage/lost_disk_returns_after_the_close.py`, which failed before.
