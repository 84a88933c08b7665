# Host listed twice is awaited

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** A healthy batch job waits 55 s for hosts that do not exist, and is told that their rows may be lost.

**Cause** Each task of the hosts' launcher was taken for a host of its own, and awaited.

**Fix** A supervisor that finds the ring folder held leaves a mark there. The holder reports how many there are, and the
coordinator counts those tasks as present. After a restart of the coordinator or of a guard that count is too high, and
can hide a host that never joined.

**Test** `launch/host_listed_twice_is_awaited`.
