# Go-to offers "group all" on a run without groups

**Found by.** An independent test of the report and the viewer.

**How it showed.** Choosing it made an address that the page itself refused.

**Cause.** Go-to did not ask whether the run has several groups, as the address does.

**Fix.** It asks the same function.

**Test.** `tests/bugs/viewer/goto_group_all.py`.
