# `close --out` exits with 1 as it fetches a closed run from the one store that is left, if that holds a segment of it

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** `close --out` exits with 1 as it fetches a closed run from the one store that is left, if that holds
a segment of it. Trigger: a host was given back before the job was killed and closed. Release 1.4 does not have it.

**Cause.** close_on_stores() then looks for the segments again, and counts the lack of a second list as damage.

**Fix.** For a run that has ended, one list is enough.

**Test.** `tests/bugs/salvage/close_fails_to_fetch_from_one_store.py`.
