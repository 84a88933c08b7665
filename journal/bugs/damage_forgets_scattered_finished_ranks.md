# Damage made scattered ranks that had finished look idle, and nothing said so

**Found by** An independent test of the readers.

**How it showed** Every third of 256 ranks finished, in a budget of 400 kB. With that block's manifest damaged, the balance of later steps went from 1.00 to 0.66.

**Cause** A list that is long for the budget is left out of the ledger. Readers took the ledger's list for whole.

**Fix** The ledger counts the ranks that it lacks, and readers then say with the damage that ranks which finished in the lost steps are unknown and would look idle. The ranks themselves stay unknown:
every record repeats the list, so a long one would take the budget from the values.

**Test** `tests/bugs/finished_ranks/damage_forgets_scattered_finished_ranks.py`, which fails without the fix.
