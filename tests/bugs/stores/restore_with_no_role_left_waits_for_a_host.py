#!/usr/bin/python3
"""The stores are restored under a job that has given a host back since the backup, and all its roles restart. The run
waits for that host, and its later steps become a gap.

Promise: a job that is still running goes on after an `out_of_reach` gap (docs/stores.md#when-something-fails).

Trigger: the remaining agent restarts with the aggregator. In the control it stays.

Cause: only the lost records and the roles' memory said that the host's rank had ended.
"""
from lib.cluster import CONTROL, main
from lib.restores import restore_after_a_host_has_left

main(lambda lab: restore_after_a_host_has_left(lab, ["aggregator0"] + ([] if CONTROL else ["agent-h0"])))
