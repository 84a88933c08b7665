# With the first cluster file, the third store's replacement never joined

**Found by** an independent test of the stores and the operator's tools.

**How it showed** It waited for two addresses that were long gone.

**Cause** The only listed address that still worked was that of the store which it replaces.

**Fix** A replacement also asks that store where its peers are.

**Test** `tests/bugs/stores/third_replacement_never_joins.py`.
