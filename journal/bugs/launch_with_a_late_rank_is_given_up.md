# Launch with a late rank is given up

**Found by** An independent test of the fixes to launches, by a model. No release had this bug.

**How it showed** A step of srun that still ran was taken to have failed, because one rank had ended and another had yet
to start. It got two traces without a step.

**Cause** A launch that lacked ranks was given up to free its ports: at first whenever a host was behind with its
offers, and then whenever one had run out.

**Fix** Such launches can save no step, so they no longer use up the ports. Once they have 24 roles on a host, further
ones get none until they are whole or the job ends, and their rows wait in the rings. If a whole launch still finds ports on no
host, as when other jobs use the same range, such a launch is shelved: it gives its ports back, but goes on taking
ranks, and its trace is made from kept rows. Its late rank's steps are saved as far as its ring holds them. One that
never becomes whole leaves its kept rows, where it used to leave nothing.

**Test** `launch/launch_with_a_late_rank_is_given_up` and `launch/late_rank_loses_its_launch_to_others_ports`. In the simulation,
`KeepsPortsForWholeLaunchesAndGivesUpNoLateRank` and `ShelvesALaunchThatIsInTheWayAndKeepsItsLateRank`.
