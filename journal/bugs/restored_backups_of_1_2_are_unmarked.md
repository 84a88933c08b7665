# Backups from before the upgrade, or without their roster, were restored without a mark

**Found by** an independent test of the operator's tools.

**How it showed** All three stores were restored, and 168 saved steps became 8 with no warning.

**Cause** A store [knows a copy](two_disks_restored_from_backups_unmarked.md) by the birth time in its roster. Release 1.2 noted none, and the manual has the roster
removed for other addresses.

**Fix** There it goes by the files' own times. A copy that keeps them, as `cp -a`, `rsync -a` and `tar` do, was last written before it was born.
A copy of such a folder that keeps no times is still not known.

**Test** `tests/test_golden_store.py`, and `test_backups_without_their_rosters_mark_open_runs` in `tests/test_stores.py`.
