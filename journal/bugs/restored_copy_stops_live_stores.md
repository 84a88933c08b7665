# A trial restore at other addresses made the live stores exit

**Found by** an independent test of the stores and the operator's tools.

**How it showed** All three exited within seconds of the copies' start.

**Cause** The copies told the addresses in their rosters of new incarnations, and a store retired on hearing of one
elsewhere.

**Fix** Only a higher generation is told, and only that retires a store. A folder that starts at a new address also
forgets its roster's addresses, or it would still call on live replacements.

**Test** `tests/bugs/stores/restored_copy_stops_live_stores.py`, and the steps for backups in `tests/test_stores.py`.
