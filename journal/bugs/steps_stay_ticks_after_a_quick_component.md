# Steps did not return after a component with more steps had finished

**Found by** an independent test of the fixes to the tree.

**How it showed** The running ranks kept equal counts for 20 s, and stayed in ticks.

**Cause** They were compared with the highest count of all, which was that of a rank that had ended.

**Fix** Once the run has had ticks, a rank whose whole life is settled has no count.

**Test** `ticks/steps_stay_ticks_after_a_quick_component`.
