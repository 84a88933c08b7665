# A command with a group of its own got a signal to every process twice

**Found by** An independent test of the new handling of signals.

**How it showed** A real-time signal came twice.

**Cause** Whatever the witness had was taken for the group's, and sent on to the command's new group. This came with the
witness.

**Fix** A second witness stands outside the group. What both have had is not sent on. That costs
one more sleeping process.

**Test** `own_group_gets_job_signal_twice.py`, and `test_every_catchable_signal_arrives_once`.
