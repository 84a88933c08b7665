# A rank that was slow in three steps of four was slow "throughout"

**Found by** A review of the answers.

**How it showed** So was one that is slow in every tenth step, where the steps had lost their lists.

**Cause** Only the quarters of the run were tested.

**Fix** If a tenth of the steps plainly lack the excess, it is "on average, though not at all times". Without step lists it is "as far as
whole windows show".

**Test** `Answers.ARankThatIsSlowInMostStepsIsNotSlowThroughout`.
