# Over budget, "Who was the slowest" gave one rank all the steps of a window, unmarked

**Found by** An independent test of the report and the viewer.

**How it showed** A rank had 732 steps and 16.35 s, for a true 37 and 1.51 s.

**Cause** Where steps lose their lists, only a window's slowest rank is known.

**Fix** The table's title then says that its rows are estimates by whole windows, and the JSON has `processes_exact`. The true rows are not
in such a trace. Leaving the table out would hide a rank that is slow throughout, for which it is right.

**Test** `tests/bugs/viewer/who_was_slowest_over_budget.py`.
