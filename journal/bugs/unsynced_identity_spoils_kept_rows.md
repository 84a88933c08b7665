# A power cut could empty the identity of kept rows, and `close` then refused them all

**Found by** a second independent test of the operator's tools.

**How it showed** With one host's unsynced files emptied, `close --rows` said that the hosts hold different runs.

**Cause** The rings were synced, but not the two small files beside them, nor the folders' names.

**Fix** All are synced before the host says that its rows are kept. In rows of earlier releases, an empty identity or
empty settings give way to another host's.

**Test** `tests/bugs/salvage/unsynced_identity_spoils_kept_rows.py`.
