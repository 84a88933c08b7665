# If the job's file system stalls for 40 s at the end, `run` no longer waits for the rows, and its trace lacks them

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** The hosts leave before the disk is back, with their rows only in their own temporary folders. So the
printed `close` finds none either. Trigger: each host has a temporary folder of its own. Release 1.4 does not have it.

**Cause.** After 5 s a host keeps its rows in its temporary folder and reports them kept, though nobody else can read
that.

**Fix.** It makes that copy, and then goes on waiting for the shared disk.

**Test.** `tests/bugs/salvage/stalled_disk_sends_rows_out_of_reach.py`.
