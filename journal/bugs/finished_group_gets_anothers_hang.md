# `report --group` gives a group that had finished the hang of another group

**Found by** an independent test of the readers, by a model.

**How it showed** The ice finishes after 1.3 s. The ocean then hangs for 5 s and is killed. `report --group ice` says that the run took 6.3 s, 80% of it idle, and its one finding is the ocean's hang. Likewise it says of a group without tails that "processes went on for up to 4.00 s ... and may have hung" if another group has some.

**Cause** `explain_hang_after_steps` and `time_after_steps_ns` in hang.cc go by the whereabouts and tails of all ranks.

**Fix** A group whose ranks have all finished has no hang. Its time after the steps comes from its own deaths, places and tails. Where the lists leave tails out, it gets the most that one of those can be.

**Test** `tests/bugs/report/finished_group_gets_anothers_hang.py`.
