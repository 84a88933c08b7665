# `diff` gives a hung run 2 s where `report` says 11 s

**Found by** an independent test of the readers, by a model, as a lead.

**How it showed** The total of a run that hung after its last step ends with that step, and no sentence speaks of the hang.

**Cause** `diff` added the time after the steps only for runs that had finished.

**Fix** It asks the report's rule for a hang, adds that time, and says so in the verdict. An independent test of this fix, by a model, found the hang booked as time in no region; it now has only the row for the time after the last step.

**Test** `Diff.AHangAfterTheLastStepIsInTheTotal`.
