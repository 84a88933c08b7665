# After two lost disks, a job with finished ranks never saved again

**Found by** an independent test of the core.

**How it showed** After the `out_of_reach` gap, the root took its own job for another launch. 22 of 25 s were lost, and the run never ended.

**Cause** At a leaf, the first rank of the ledger's list of departed ranks stands for the digest of them all. The older ledger listed fewer, so
the others' shares were gone.

**Fix** A leaf passes over a list that is shorter than one it has taken.

**Test** `failover/two_lost_disks_make_the_job_a_stranger`.
