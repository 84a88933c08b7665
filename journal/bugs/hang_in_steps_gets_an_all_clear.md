# A job that hung after its last step got an all-clear

**Found by** An independent test of the product from outside, by a model.

**How it showed** A job that hung for 12 of its 13 s was said to take 1.24 s, with "No process or host stands out".

**Cause** The report looked for a hang only in ticks. Time after the last step was in no figure, and no sentence allowed for it.

**Fix** Where the places at the end show ranks waiting for over 2 s and twice the longest step after the first, that time is a finding and counts in the run's length. The second bound keeps a kill in the middle of a long step from being a hang. Any other time after the last steps that comes to 5% of the run and half a second is `unseen`, so the run gets no all-clear. That covers programs without waits, stopped ranks, live runs and long tails. An all-clear beside gaps now says that it is of the saved steps only.

**Test** `tests/bugs/report/hang_in_steps_gets_an_all_clear.py`, and `Unseen.AHangAfterTheLastStep*` and the two tests after them.
