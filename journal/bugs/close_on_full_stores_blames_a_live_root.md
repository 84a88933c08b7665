# On full stores, `close` said that a killed run was still being recorded

**Found by.** An independent test of the operator's tools.

**How it showed.** "Stop its aggregators first", for a run that `runs` called `unfinished`.

**Cause.** `close` had won the stores' promises but could not commit, and took its own lease for a root's.

**Fix.** It blames a root only if two stores can write.

**Test.** `tests/bugs/salvage/close_on_full_stores_blames_a_live_root.py`.
