# Whole steps wait for a standby, and go with their leaf

**Found by** an independent test of the fixes to the tree, by a model.

**How it showed** One rank made calls for 12 s without a step, and the other stepped on until its host was lost. The first caught up, so 128 more steps were whole. None was saved, and they went
when the aggregator was killed 15 s after the loss. The trace had 5 s, 5 times of 5. Release 1.4.0 has 18 s.

**Cause** `ScheduleKeeper::must_keep_standby` saves no step while a rank is silent. The standby is saved only at the deadline or when an aggregator stops, so until then one leaf has the only copy of both.

**Fix** Whole steps wait for a silent rank for 6 s. If the wait was for a rank that has since ended, the standby is then saved. If it was a long step, the steps are, since
a mere outage of 13 s had otherwise made ticks of 28 s of steps.
That alone lost the steps too, since this host had gone before it sent any standby. So steps wait only for one that all hosts have had the time to send, and the leaves keep them meanwhile.

**Test** `tests/bugs/ends/whole_steps_wait_for_a_standby.py`.
