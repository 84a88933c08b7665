# Hosts that were slow in turn were called extra work that moves

**Found by** An independent test of the report, by a model.

**How it showed** Four sets of ranks were each 50% slower for a quarter of the run, with equal cells. The one finding was of moving load.

**Cause** The sets were not told apart where ranks wait for irregular neighbours, and a finding of moving load was never held against the counts.

**Fix** The [rules of blame](../who-is-to-blame.md) now name the four sets. A delay that passes over so many hosts that it is one finding is held against the counts: if its heavy ranks have no more of any count at any stop of its path, it is "Moving delay", and not work.

**Test** `tests/bugs/report/slow_hosts_in_turn_are_moving_load.py`, and `test_a_delay_that_passes_from_host_to_host_is_extra_work_only_if_the_counts_follow`.
