# Weighted partition blames a sound host

**Found by** An independent test with the files and programs of outside users, by a model.

**How it showed** In a partition by cells plus particles, the host with the particles was called slow, and a particle cost 0 ns for 200.

**Cause** Ranks with far fewer cells have no say in a cell's cost, since a balancer may have relieved slow ones. They then had none in any later count's either.

**Fix** Ranks with far more of a count always have a say in its cost. That alone gave 20 ns, because the counts were refitted one at a time, which hardly moves where they are traded for each other. They are now solved together. Where no count explains anything alone, up to four are tried at once.

**Test** `tests/bugs/counts/weighted_partition_blames_a_sound_host.py`, and `test_counts_that_a_balancer_traded_for_each_other_are_fitted_together`.
