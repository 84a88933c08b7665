# Bad sectors in both files of one run kept a store down for good

**Found by.** An independent test of the operator's tools.

**How it showed.** The store retried for ever, so no other could restart. `close --data` refused that folder beside two sound ones.

**Cause.** A state that cannot be read is given up after 5 s, but the reads of the log that then work out the mark still threw. So did the read of a vote.

**Fix.** They are given up at the same moment, and count as damaged bytes. The peers supply the rest.

**Test.** `tests/bugs/stores/bad_sectors_in_state_and_log_keep_store_down.py` and `bad_sector_in_a_vote_keeps_stores_down.py`.
