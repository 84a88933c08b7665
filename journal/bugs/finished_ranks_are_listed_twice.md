# In a small budget, finished ranks were listed twice, and readers subtracted them twice

**Found by** an independent check of the promises under load.

**How it showed** With no fault, `report` gave a load balance of 37, or died.

**Cause** A list of departed ranks that had been too long for the ledger later fitted, as its ranges merged. The root took those
ranks for unlisted.

**Fix** Readers take a rank's first departure only. The root still writes the second, so release 1.2 reads such a trace wrongly.

**Test** `core/finished_ranks_are_listed_twice`.
