# Early finisher turns a short run to ticks

**Found by** an independent test of the fixes to the tree and the clock, by a model.

**How it showed** A rank finishes early after 5 s of last work. If the others end within 5 s after it, the whole run is saved as ticks, and none of its equal steps has a window.

**Cause** judge_ended (src/tree/schedule/steps_or_ticks.cc) chooses ticks for a run that is over, before it asks whether the rank only left early.

**Fix** It has, if the others went on at its pace for a second or more.

**Test** `ticks/early_finisher_turns_a_short_run_to_ticks`.
