# A host whose ranks have more cells is called a slow host

**Found by** Independent trials of release 1.3.

**Cause** The title followed from the number of regions that were slower, but more cells make every region slower too.

**Fix** The title always allows for both, and the finding says what would decide it.

**Test** `tests/bugs/report/more_cells_called_slow_host.py`.
