# If a drained host's leaf died during a save, the job never saved again

**Found by** an independent test of the core.

**How it showed** Two ranks had finished and their host was given back. Their leaf was killed while the block with the first one's end waited for the
stores. 86 of 200 steps were saved, with no gap and no end.

**Cause** The new leaf took both as leaving, with their joint digest on the first. The next ledger gave that one its own share, and the second kept zero.
So every block passed for another launch's.

**Fix** When more ranks have departed, a leaf forgets those that it knows only as leaving, and takes them from the same ledger. On the real programs
all 8 runs then ended, with only the lost leaf's steps as a gap, where none of 4 had before.

**Test** `failover/leaf_fails_during_a_save_makes_the_job_a_stranger`; `TileBufferTest.KeepsTheDigestWhenALaterLedgerSplitsRanksThatWereLeavingTogether`.
