# A death in lost steps makes another the first

**Found by** an independent test of the core, by a model.

**How it showed** Rank 0 died, and the stores were then restored from earlier backups. Ranks 1 and 2 died much later.
`info` and `report` said that rank 1 died first, though they also said that rank 0 had died in the lost steps before.

**Cause** `note_lost_ends` (`src/tree/root/block_ends.cc`) lists the departure without a time, and readers choose the
first death among those that have one.

**Fix** A death without a time is told first, "at a time that was lost", if a saved step lies between it and the first death that has one.

**Test** `tests/bugs/stores/death_in_lost_steps_makes_another_the_first.py`.
