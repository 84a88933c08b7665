# `close --rows` trusted old backups, in ticks or once they were restored

**Found by** an independent test of the mended stores and salvage.

**How it showed** Saved windows became a `ring_full` gap with no warning, and on restored stores that end was final.

**Cause** What the rings had freed was compared with the log only in steps, and only for a file.

**Fix** One test serves both now. It takes the schedule from the log's last ledger, and compares its mark with each
ring's oldest piece.

**Test** `tests/bugs/salvage/close_rows_in_ticks_trusts_old_backups.py` and
`tests/bugs/salvage/close_rows_on_restored_stores_blames_rings.py`.
