# Slow hosts with less work are not found once they are a third of the hosts

**Found by** an independent test of the readers, by a model.

**How it showed** Some hosts take twice as long for a cell, and a balancer has given them half as many. One of four is named. With one of two, one of three, two of four or three of eight there is no such finding, and mostly the report says "No process or host stands out". The exported costs of the same trace give those hosts the speed 0.5.

**Cause** Only the export calls `allow_for_balanced_hosts`. The report's fit leaves out only ranks that lie three deviations below the median count, which so many ranks do not, so the cells get no cost.

**Fix** The report calls it too, and up to half of the hosts can be outliers.

**Test** `tests/bugs/counts/slow_hosts_with_less_work_get_an_all_clear.py`.
