# Launch with a late rank is given up

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** A step of srun that still ran was taken to have failed, because one rank had ended and another had yet
to start. It got two traces without a step.

**Cause** A launch that lacked ranks was given up to free its ports: at first whenever a host was behind with its
offers, and then whenever one had run out.

**Fix** Such launches can save no step, so they no longer use up the ports. Once they have 24 roles on a host, further
ones get none until they are whole or the job ends, and their rows wait in the rings. One is given up only if a whole
launch finds ports on no host, and no other whole launch has any to give back. That takes other jobs in the same range
of ports.

**Test** `launch/launch_with_a_late_rank_is_given_up`, and `KeepsPortsForWholeLaunchesAndGivesUpNoLateRank` in the
simulation. `launch/late_rank_loses_its_launch_to_others_ports` is expected to fail.
