# After two lost disks a run could not be closed, or its loss was not marked

**Found by** an independent test of the mended stores and salvage.

**How it showed** With the third store lagging, `close` never got its end saved. With the two restored from backups, 470
saved steps were gone without a word.

**Cause** The third store still held the lost records for chosen, taught that to its peers, and so none committed others
in their place. It noticed only peers with empty folders.

**Fix** The stores [find the loss](two_disks_restored_from_backups_unmarked.md) and mark the run. A marked run forgets what
was chosen, and a leader's mark replaces it in any case. See also
[two_disks_lost](two_disks_lost.md).

**Test** `tests/bugs/salvage/run_cannot_be_closed_after_two_lost_disks.py` and
`tests/bugs/stores/two_disks_restored_beside_a_full_store.py`.
