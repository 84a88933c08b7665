# A bad link is not named beside other causes, and over budget takes in their victims

**Found by** Independent trials of release 1.3.

**Cause** A whole wait was taken for work if a few ranks had more of it than any other cause could explain. That failed beside a larger cause, and where it held, it took in the ranks that wait for that cause.

**Fix** [Slow transfers](../who-waits-for-whom.md) are told from the rest of each wait.

**Test** `tests/bugs/report/bad_link_beside_other_causes.py`.
