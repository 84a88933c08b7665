# After one long step, a lost host takes up to two minutes

**Found by** an independent test of the core, by a model.

**How it showed** A program had one step of 3 s, and later stopped marking steps while it went on making calls. A host
that was lost 12 s after that took all 12 s with it. After a step of 11 s, one took 82 s. A host that was given back
lost that time too, though its agent had sealed it.

**Cause** `standby_ticks` (`src/tree/schedule/schedule_chooser.cc`) waits for `is_off_steps`, which `longer_than_a_step`
(`src/agent/own_pace.cc`) puts off for ten times the longest step so far. `judge_running` goes by the same flag when
rows are given up.

**Fix** The standby begins after ten usual steps of calls, or 5 s, whatever the longest step was. Only the turn to ticks still allows for that step to come again.

**Test** `tests/bugs/ends/one_long_step_puts_off_the_standby.py`.
