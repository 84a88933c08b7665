#!/usr/bin/python3
"""The stores are restored under a job that has given a host back since the backup, and its root restarts too. The run
waits for that host, and its later steps become a gap.

Promise: a job that is still running goes on after an `out_of_reach` gap (docs/stores.md#when-something-fails).

Trigger: the aggregator restarts. In the control it stays.

Cause: only the lost records and the aggregators' memory said that the host's rank had ended.
"""
from lib.cluster import CONTROL, main
from lib.restores import restore_after_a_host_has_left

main(lambda lab: restore_after_a_host_has_left(lab, [] if CONTROL else ["aggregator0"]))
