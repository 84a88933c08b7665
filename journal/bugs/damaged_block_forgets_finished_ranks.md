# One flipped bit makes `report` wrong about all later, sound blocks

**Found by.** An independent test of values, from input to reader. A test of the stores found it too.

**How it showed.** With the manifest damaged in which half of the ranks had finished, the imbalance of later steps
went from 14 ms to 5 s, and healthy ranks were blamed.

**Cause.** A departure was stored only in the block in which it happened.

**Fix.** Each block's ledger now has all ranks that have left, which [a new root needs
too](finished_ranks_forgotten.md). After a lost block, readers take from it those that no block has listed. The other
facts that later blocks depend on are the header, the hosts and the groups, which [have
copies](damaged_first_block_loses_all_hosts.md), and counts of calls, which are not used after a gap. Traces of
earlier releases have no second word of it: readers then say, with the damage, that ranks which finished there would
count as idle.

**Test.** `tests/bugs/finished_ranks/damaged_block_forgets_finished_ranks.py`,
`tests/bugs/readers/damaged_block_loses_departures.py`. `test_readers_agree.py` damages each record of seeded runs in
turn.
