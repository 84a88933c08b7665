# A hang in one of the first two steps is saved late

**Found by** an independent test of [long_steps_begin_as_ticks](long_steps_begin_as_ticks.md), whose fix brought it.

**How it showed** A program with its own regions worked for 8 s without a step, and hung. That time was saved after 120 s, where it had been after 6.

**Cause** With no step to go by, a hang looks like a long call in the first one.

**What failed** To turn to the clock after 6 s cost sound programs their steps, which was worse.

**Fix** The root saves that time in a provisional note, which leaves the schedule alone. See [steps or ticks](../steps-or-ticks.md).

**Test** `ticks/hang_before_a_first_step_is_unsaved`; `Hang.LeavesANoteAndKeepsTheSteps`.
