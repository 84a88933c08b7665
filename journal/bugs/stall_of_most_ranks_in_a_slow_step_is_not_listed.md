# A stall of most ranks is not listed in a step that is slow for all

**Found by** reading [an earlier fix](planted_stalls_spared_crowds.md).

**How it showed** All 64 ranks took ten times as long in one step, and 44 of them three times that. `stragglers` listed nothing there. With 8 such ranks it lists them.

**Cause** Not traced to the end. The stalled ranks are the majority that the others are held against.

**Fix** It is open, and nothing was tried. They could be compared with the step's quickest ranks.

**Test** `tests/bugs/report/stall_of_most_ranks_in_a_slow_step_is_not_listed.py`, which is expected to fail.
