# `--follow --regions` fails if the first block lacks that region

**Found by.** An independent test of the core.

**How it showed.** A follower of a region that the program first names at step 100 printed nothing, and failed.

**Cause.** Names were looked up once, in the first block.

**Fix.** A follower waits, and says so, until a block has the region or group. It fails only if the run ends without
it.

**Test.** `tests/bugs/readers/follower_refuses_a_later_region.py`.
