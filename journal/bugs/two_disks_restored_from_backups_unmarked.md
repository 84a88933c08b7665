# Two lost disks that are restored from backups took saved windows with them, unmarked

**Found by.** An independent test of the fixes to the stores.

**How it showed.** One store was down while a job saved. The other two then lost their disks and were started on
backups from before the job. 424 saved steps became 16, with no warning. With the third store full and not down
(`two_disks_restored_beside_a_full_store`) the warning was missing only on a busy machine.

**Cause.** Only the third store looked for a loss, by peers that came back empty or without records that it had heard
of. While down it hears of none. When full, it did not take the absence of a run from a peer's list for a loss, so it
found out only with the next gossip, which `close` could beat. A first fix had mended only that second case, and
changed the script to it, which an independent check refused.

**Fix.** The windows cannot be kept: their rows were freed, and no third copy exists. But a store now knows a restored
folder by the birth time of `runs`, which no copy keeps. For snapshots, which do keep it, each store notes on disk how
many records its peers hold. The recovering store decides, from what its peers say as they confirm it, so the mark is
there before it serves. That both peers lack a run which the third holds was not taken for proof, since one lost disk
beside a lagging store looks the same. Left: two snapshots that have all that the third store last heard of, with no
live job. All three disks are then exactly what they would be had the job died earlier, so nothing can know. A file
system without birth times has only that second test. Cost: two folders that are moved at once bring a needless
warning for open runs.

**Test.** `tests/bugs/stores/two_disks_restored_from_backups_unmarked.py`, `two_disks_restored_beside_a_full_store.py`
and `two_disks_rolled_back_unmarked.py`. The first and the last failed before. `LostDisks` in `tests/sim/log_test.cc`
has the orders in which the stores can meet.
