# An early finisher's output in parts turns the run to ticks

**Found by** an independent test of the core, by a model.

**How it showed** One of four ranks ended 50 steps, wrote its output in 100 parts of 100 ms, and finished. The others'
250 equal steps were saved as about 90 steps and 200 ticks, 5 times of 5. With the same output in one part, all were
steps. There was no failure.

**Cause** `judge_running` (`src/tree/schedule/steps_or_ticks.cc`) takes a rank that has made calls for 5 s since its
last step for a server, although it had kept up until then. The manual gives it 120 s.

**Fix** A rank of the same program that had kept up until its last step gets the two minutes of the manual, or until the others are 1,024 steps ahead.
Without that bound, and without asking for a like pace, three scripts whose ranks stop marking steps for good waited a minute for their ticks. One that ends together with the others still brings ticks.
The cost: a rank that steps with the others at first and then serves them delays saving by that long.

**Test** `tests/bugs/ticks/early_finishers_output_in_parts_turns_to_ticks.py`.
