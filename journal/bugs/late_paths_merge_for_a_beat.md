# Paths with one instruction and depth were told apart at one a second

**Found by** `test_paths_with_one_instruction_and_depth_are_kept_apart`, which failed now and then on busy machines, and then by
reading.

**How it showed** With samples refused, none of 5.4 s in twelve new functions had its name.

**Cause** The process takes a new path for the one of that instruction and depth which the agent has not unwound yet. So the next
shows only when the last is known, and each took one look of the agent. The test's four paths needed four, and its program lasts
two seconds.

**Fix** The agent also unwinds at its glances, which come four times a second, and after a new path at first every 23 ms. That
gave 4.4 s. Without the quicker ones it was 0.6 s. It costs one more word read at each glance.

**Test** `tests/bugs/function_names/late_paths_merge_for_a_beat.py`.
