# Damage to the files that name a program's code gave kept rows wrong names, in silence

**Found by** an independent test of the operator's tools.

**How it showed** With a `paths-*` file of the kept rows cut short, absent or changed by one bit, `close --rows` gave 40% to all of a rank's work
to other names, and exited with 0.

**Cause** [The second copy](damaged_ring_header_drops_all_kept_rows.md) in `heads` had only the index and the rings' headers.

**Fix** It has those files too, whole, and `close` takes them from there. A checksum alone would have cost all ranks their kept steps for one bit.
If `heads` itself is damaged, `close` prefers another copy of that host's folder. Failing that it writes the file, warns, exits with 1, and leaves the run open on the stores.
Rows with no `heads`, as release 1.2 kept them, cannot be checked. It costs a compressed copy of each rank's path file.

The copy also skips an agent's drafts of notes, one of which could vanish under it and fail it.

**Test** `tests/test_golden_kept_rows.py`. Since release 1.4 the names are final before rows are kept.
