# A lost disk that came back made a run unreadable, if the third store had never heard of it

**Found by** an independent test of [an earlier fix](lost_disk_returns_after_the_close.md).

**How it showed** Two disks were lost under a job while the third store was down. The job went on after a gap, and ended. Then one store
started on its first folder again, and readers refused the run for good. With both folders back, the later steps vanished.

**Cause** Stores note a fork only in runs that they know. The root began this one anew with the same first record, so both logs had one origin,
and the longer passed for the further.

**Fix** A root that finds no header, though the plan shows that one was saved, writes its term into the new one. The old log is then another log
of that name, and is set aside. Roots of earlier releases do not do this.

**Test** `tests/bugs/stores/lost_disk_returns_to_a_run_begun_anew.py`.
