# A large collective was no finding

**Found by** a first use on ROMS.

**How it showed** One `MPI_Allreduce` took 28% of the run, and the report offered 3.6% elsewhere.

**Cause and fix** Only differences between ranks made findings. See [calls, bytes and partners](../calls-and-partners.md#what-is-a-finding).

**Test** `tests/bugs/report/large_collective_is_no_finding.py`, which fails without the fix.
