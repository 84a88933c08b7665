# Stalls were not listed once most steps had one

**Found by** an independent test, by a model.

**How it showed** Of 200 pauses among 64 ranks in 300 steps, `stragglers` listed 0 to 41, with no note.

**Cause and fix** See [facts in the readers](../facts-in-readers.md#stalls-that-were-dropped).

**Test** `tests/bugs/report/frequent_stalls_are_not_listed.py`, which fails without the fix.
