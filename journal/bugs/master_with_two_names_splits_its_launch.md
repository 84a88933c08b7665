# A master with two names splits its launch

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** In one step of `srun`, the master's host had `n0` in `MASTER_ADDR` and the other host `ib-n0`, a name of
the same address. `run` wrote two traces without a step. Release 1.4.0 saves all 20 in one.

**Cause** `meet_at_different_hosts` compares names as text, and outweighs the Slurm step that all ranks share.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/master_with_two_names_splits_its_launch.py`, which is expected to fail.
