# Cleared shared memory loses the next launch

**Found by** An independent test of `laggard run`, by a model.

**How it showed** If the user's files in /dev/shm are removed between two launches, when no rank runs and every step is
saved, the next launch vanishes without a word, and the one after it gets its number.

**Cause** The recorder made the first ring folder anew, while the supervisor looked only for the next number.

**Fix** The supervisor notices that its folder has gone, holds the new one, and counts folders from the first again. It
remembers how many came before, for its own restart. Rings that are removed before an agent has mapped them are still
lost.

**Test** `launch/cleared_shared_memory_loses_the_next_launch`, which fails without the fix.
