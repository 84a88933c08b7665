# In a job of two hosts, the lost ranks are said to be outside every region

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** The second host was lost while its ranks were in solve. run, info and report said "At the end, ranks
0-1 died in solve; ranks 2-3 are outside every region", 5 times of 5. With three hosts, and before WORK/heard existed,
they say "nothing is known of ranks 2-3". So it is a regression, and hides which host was lost.

**Cause** `describe` in heard_rows.cc seals the rings as running, with an empty place, which the salvage reads as no
region.

**Fix** Such a copy has an open region that stands for "unknown", and its ranks are left out of the places. Nor do they count towards the run's length, to which salvage's own waiting had added 4 s. No release had this bug.

**Test** `launch/lost_ranks_of_two_hosts_are_outside_every_region`.
