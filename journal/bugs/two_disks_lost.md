# Saved windows vanish when a second disk is lost before the first has recovered

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** One store was down while a run was saved, and the other two then lost their disks. The run was gone,
and nothing said so.

**Cause** Two copies make a save.

**Still open** No fix can bring back what was on those two disks alone, and waiting for three copies would let one
failed store stop all saving. The loss is no longer silent. [The stores tell of it](two_disks_restored_from_backups_unmarked.md), and
mark the runs that were open, and [a live job marks the gap](two_disks_restored_under_a_live_job.md). The names of runs that the
third store never heard of cannot be known.

**Test** `tests/bugs/stores/two_disks_lost.py`
checks that `runs` tells of the loss. `tests/test_stores.py` has the notice.
