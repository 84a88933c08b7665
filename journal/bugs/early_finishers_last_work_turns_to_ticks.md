# Early finishers last work turns to ticks

**Found by** an independent test of the core, by a model.

**How it showed** A rank that finishes early, and takes a few seconds between its last step and its finish, turns the whole run to ticks. The other ranks' equal steps are then in no window of their own, also those from before that rank left off.

**Cause** A finished rank's count of steps was dated at its end, so the lead that arose during its last work looked like unequal steps.

**Fix** If its steps were as long as the others' and those go on, the run keeps its steps. Dating the count at its last step failed an older test: a rank that stays in one region until the others end has not finished early.

**Test** `ticks/early_finishers_last_work_turns_to_ticks`.
