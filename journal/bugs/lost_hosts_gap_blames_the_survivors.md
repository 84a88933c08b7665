# The later part of a lost host's gap blames the survivors' rings

**Found by** an independent test of the fixes to the tree, by a model.

**How it showed** A host was lost for good. The steps that no longer fitted the survivor's ring were a `ring_full` gap that named only the survivor, though no larger ring would have saved one.

**Cause** A step has one cause, and a dropped row outweighed one that had not come.

**Fix** `missing` now outweighs `ring_full`. A ring without ticks that has dropped over 1,024 steps was at first still named for those, since they are marked without a census. That short cut now waits while a silent rank lacks the same steps.

**Test** `Outage.ThatNeverEndsIsNotBlamedOnTheRingsThatItFills`, and `ThatNeverEndsIsNotBlamedOnARingThatDropsThousandsOfSteps`.
