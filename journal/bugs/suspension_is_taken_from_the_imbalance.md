# A suspension of all ranks was taken out of the imbalance

**Found by** An independent test of the clients.

**How it showed** Imbalance "cost 1.2 s" where it cost 4 s.

**Cause** A stop in a work region was moved from the imbalance to `held`, though a stop of all makes no imbalance.

**Fix** It is moved only as far as other ranks were spared. A stop of all stays in the account's work, and the finding tells of it.

**Test** `tests/bugs/report/suspension_is_taken_from_the_imbalance.py`, which failed before.
