# A restored folder took the name that a live job had reserved

**Found by** an independent test of the mended stores and salvage.

**How it showed** The removed run came back, and nothing of the job was saved on the stores.

**Cause** A reserved name has no record, and so no origin to differ in.

**Fix** Each committed record was on a peer too. So if both peers have merged the name and hold only a promise, the
starting store's log is of an earlier run, and is set aside. That all three start together in that state was
[mended later](restore_at_a_restart_takes_a_reserved_name.md).

**Test** `tests/bugs/stores/restore_takes_a_reserved_name.py`.
