# Rows that release 1.2 kept gave every rank one rank's sleep

**Found by** an independent test of [an earlier fix](salvage_blames_the_wrong_function.md).

**How it showed** Rank 0 never blocks, and got over half of its work in `await_disk`.

**Cause** Those rows have no history, so they go by the host's pooled samples. With no count of a rank's sleep, that fix had
stopped limiting it at all.

**Fix** Without that count, a rank has slept at most for what its visits took beyond the usual time awake, and its shortest visit
must leave room for that. This was not enough on a busy host, where rank 0 still got 15 to 23%: if every visit queues for a core, nothing in
such rows tells that from sleep. So time beyond the usual time awake now stays with the enclosing function, like all time that nobody watched.

The price is that in those last rows, a rank that did sleep has its sleep there too, and not under the function that slept.

**Test** `tests/test_golden_kept_rows.py`.
