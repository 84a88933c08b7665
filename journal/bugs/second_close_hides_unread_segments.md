# `close --out` of a closed run says nothing of segments that it cannot read

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A run was closed before its hosts had sealed their rows. Later all were on the stores, whose reads of
those files failed. `close --out` wrote 8 to 24 of 500 steps, with status 0, no warning and no mark. With sound reads
it writes all 500. 5 of 5. docs/stores.md and the changelog say that it names the store and exits with 1.

**Cause** `close_on_stores` (src/salvage/completion.cc) asks `again.has_segments()`, which is false if none could be
read, where the open run's path asks `may_have_segments`.

**Fix** The second `close` also counts segments that it could not read, names them, and exits with 1.

**Test** `tests/bugs/salvage/second_close_hides_unread_segments.py`.
