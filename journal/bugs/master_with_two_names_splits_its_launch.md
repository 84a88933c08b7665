# Master with two names splits its launch

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** One step of srun is split into two traces without a step, if its hosts call their master by two names.

**Cause** Two unrelated names of a master were taken for proof of two launches.

**Fix** The names must stand for [different hosts of the job](../launches-of-one-name.md).

**Test** `launch/master_with_two_names_splits_its_launch`.
