# Ranks that finished in a gap at the run's start were never listed as finished

**Found by** an independent test of the core.

**How it showed** `report` took them for running and idle, and the others for overloaded.

**Cause** The search for earlier departures was off until a step had been saved, though that block put them in the ledger as
listed.

**Fix** The first block that saves a step lists all that have finished, and the gaps before it list none.

**Test** `ends/finish_in_the_first_gap_is_unlisted`.
