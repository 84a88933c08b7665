# A reader stayed with the one slow store

**Found by** an independent test of the mended stores and salvage.

**How it showed** One copy in three took minutes, though two fast stores had the run.

**Cause** The fix for [slow links](slow_link_cannot_read.md) waited for arriving bytes, whosever link was thin.

**Fix** A piece that takes over 2 s is raced against each other store, once in a reader's life. Behind a thin link of
its own, a reader so wastes up to two pieces.

**Test** `tests/bugs/readers/reader_stays_with_the_slow_store.py`, and `src/store/fetcher_test.cc`.
