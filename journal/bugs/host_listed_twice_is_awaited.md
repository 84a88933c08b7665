# A host that is listed twice is awaited

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** A healthy batch job under MPICH had the hosts n0, n1, n0, n1. It took 56 s, and was told that the rows of
two hosts that never reported may be lost. Release 1.4.0 takes 11 s, and another order of the list takes 1 s.

**Cause** Hydra starts `laggard host` for each entry that differs from the one before, and the coordinator takes
`PMI_SIZE` for the number of hosts.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/host_listed_twice_is_awaited.py`, which is expected to fail.
