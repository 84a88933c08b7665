# A rank that finished with the last common step made the first tick too long

**Found by** an independent test of the core.

**How it showed** A run of 19 s was saved as one of 25 s, and after a gap as one of 50 years.

**Cause** A fresh leaf took the rank from the ledger, without its ring's opening. The rank still sent a row for the first tick,
whose age counted from 1970.

**Fix** A leaf keeps no row of a rank that the ledger has spoken for. A block then does not depend on whether one came, either.

**Test** `ends/finished_rank_stretches_the_first_tick`, also with `GAP=1`.
