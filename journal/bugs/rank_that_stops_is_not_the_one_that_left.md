# A rank that ended the job with STOP seemed to have got furthest

**Found by** An independent test of the product from outside, by a model.

**How it showed** Only its victims had a time and a place. Of it there was "rank 2 finished".

**Cause** An exit with status 0 is a finish, and a trace had no time for a finish.

**Fix** The places at the end now hold when their ranks ended, in a field that older readers skip. Readers say "rank 2 finished first, 1.01 s before any died". We did not make such an exit a death: the manual promises that it finishes, and a program whose ranks all end that way would lose its last step. The region in which it left is still not kept.

**Test** `tests/bugs/report/rank_that_stops_is_not_the_one_that_left.py`, and `Whereabouts.ARankThatFinishedBeforeAnyDiedIsSaidToBeFirst`.
