# A window's panel gives the time of the step under the pointer

**Found by.** An independent test of the report and the viewer.

**How it showed.** One window began at 1,513 ms or 1,653 ms, by the step that was asked for.

**Cause.** The time and label were those of the step, while the list was the window's.

**Fix.** They are those of the list's own steps.

**Test.** `tests/bugs/viewer/window_time_is_the_pointers.py`.
