# Launch with a late rank is given up

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** A step of srun that still runs is taken to have failed, because one rank has ended and another has yet
to start. It gets two traces without a step. That takes 5 s if other launches wait for offers of ports, and otherwise 5
min.

**Cause** A launch that lacked ranks was given up when a host was merely behind with its offers, or after 5 minutes.

**Fix** It is given up only once a host has really run out of ports. No release had this bug.

**Test** `launch/launch_with_a_late_rank_is_given_up`.
