# Joined exports of steps 0-99 and 100- replay with the window between them counted twice

**Found by** an independent test of the readers, by a model.

**How it showed** A selection takes whole windows, so both files hold the widened window around step 100. `replay` of the two files joined end to end adds its rows up "as calls", and those steps take twice their time.

**Cause** `add_up_calls` treats an exported file like any other. This comes from reading the code.

**Fix** An export has no calls, so a repeated row is refused with both lines.

**Test** `tests/bugs/import/joined_exports_count_a_window_twice.py`.
