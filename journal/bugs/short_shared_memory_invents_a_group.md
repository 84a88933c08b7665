# With little shared memory, the last ranks had no names and became a group

**Found by** an independent test of the MPI library.

**How it showed** With Docker's 64 MB of `/dev/shm` and 16 equal ranks, `report` told of a second group, `other work`, and lost a finding in it.

**Cause** Path files leave half of the file system to the rings. A rank without one has no names.

**Fix** Such a rank keeps its path file in a `memfd`, and leaves a note of 40 bytes by which the agent opens it through `/proc`. That costs the
program one descriptor. It still has no names if it ends before an agent has seen it, if its process is out of the agent's sight, or if
its limit on the size of files is under 1.4 MB.

**Test** `tests/bugs/launch/short_shared_memory_invents_a_group.py`, which failed before.
