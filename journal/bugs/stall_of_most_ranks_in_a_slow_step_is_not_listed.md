# A stall of most ranks is not listed in a step that is slow for all

**Found by** reading [an earlier fix](planted_stalls_spared_crowds.md).

**How it showed** All 64 ranks took ten times as long in one step, and 44 of them three times that. `stragglers` listed nothing there. With 8 such ranks it lists them.

**Cause** The stalled ranks are the majority that the others are held against.

**Fix** The reader looks at a region's longest step, if no other is like it. It lists the ranks that rose at least twice as far as a like tenth or more of the others did. A kind of step that recurs, such as a regrid in which some ranks have more, is left alone, and so is a run with several groups.

**Test** `tests/bugs/report/stall_of_most_ranks_in_a_slow_step_is_not_listed.py`, which failed before.
