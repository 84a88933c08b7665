# Rows that release 1.2 kept gave every rank one rank's sleep

**Found by** an independent test of [an earlier fix](salvage_blames_the_wrong_function.md).

**How it showed** Rank 0 never blocks, and got over half of its work in `await_disk`.

**Cause** Those rows have no history, so they go by the host's pooled samples. With no count of a rank's sleep, that fix had
stopped limiting it at all.

**Fix** Without that count, a rank has slept at most for what its visits took beyond the usual time awake, and not at all
if that is within the samples' error.

**Test** `tests/bugs/stores/rows_of_1_2_give_sleep_to_all_ranks.py`.

**Still open** After that fix the script failed once on a machine with three times more work than cores: 23% of rank 0's work went to the
other rank's sleep. Visits that queue for a core are longer too, and such rows have no count that tells this from sleep. A queue spares
some visits, so a rank's shortest visit must now leave room for the sleep. Four runs at a load over 50 then gave 0 to 3%. A single long
visit still cannot be told from one that slept, so the script stays on the open list.
