# `--mpi` refused a static recorder whose calls it could reach

**Found by** An independent test of the first round of fixes.

**How it showed** A model in a shared library had its waits saved as work, with a message.

**Cause** The fix for split launches took every other copy for out of reach.

**Fix** A copy whose own calls go through the loader is no other recorder. [Other
copies](static_recorder_gets_no_waits.md) were reached later.

**Test** `reachable_static_recorder_is_refused.py`.
