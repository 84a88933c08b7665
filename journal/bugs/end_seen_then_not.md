# One reader saw a run's end, and the next did not

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** Two stores had voted for the end and could not commit it. A reader got it from the third, which then
stopped.

**Cause** Readers looked at commit marks alone.

**Fix** An end that any reader saw was chosen, so any two stores have at least one vote for it. Two equal votes now
prove the end, and it is read from them. With one vote and a silent third store, the reader has the vote settled as a
new root would. If the two cannot write either, it refuses, where it used to show the windows; `close --data` still
reads them.

**Test** `tests/bugs/stores/end_seen_then_not.py`.
