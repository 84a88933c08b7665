# Two lost disks that are restored from backups take saved windows with them, unmarked

**Found by.** An independent test of the fixes to the stores.

**How it showed.** One store was down while a job saved. The other two then lost their disks and were started on
backups from before the job. 424 saved steps became 16, with no warning.

**Cause.** The third store knows that disks were lost only if its peers come back empty, or without records that it
had heard of. While down it hears of none.

**Still open.** Only the case in which the third store was up but behind is mended. The script was at first changed to
that case, which an independent check refused; both forms are now kept. As in [known_02](known_02_two_disks_lost.md)
the windows cannot come back, but the third store could still notice that both peers lack a run that it holds. That
was not tried.

**Test.** `tests/bugs/stores/two_disks_restored_from_backups_unmarked.py`, which is expected to fail.

The mended form, `two_disks_restored_beside_a_full_store.py`, also failed once on a busy machine, with no warning for
424 lost steps. The cause is not established, so it is expected to fail too.
