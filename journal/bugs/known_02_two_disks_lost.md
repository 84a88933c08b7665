# Saved windows vanish when a second disk is lost before the first has recovered

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** One store was down while a run was saved, and the other two then lost their disks. The run was gone,
and nothing said so.

**Cause** Two copies make a save.

**Still open** No fix can bring back what was on those two disks alone, and waiting for three copies would let one
failed store stop all saving. The loss is no longer silent. A store that sees both peers come back with empty folders
logs it, and `runs` shows it until that store restarts. Runs that were open are marked on all three stores, so that
`close` warns and the trace says that windows may be missing. The names of runs that the third store never heard of
cannot be known, nor
the loss of records that it never heard of, if the two come back with old backups.

**Test** `tests/bugs/stores/known_02_two_disks_lost.py` still fails. `tests/test_stores.py` has the notice.
