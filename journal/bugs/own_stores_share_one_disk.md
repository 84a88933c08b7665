# A job's own stores and its trace file are only as safe as one file system

**Found by.** A comparison of the manual with the promise that a saved window is on two stores and stays readable.

**How it showed.** After a run on one host the working folder goes, so one bad byte in the trace costs its block or
tile, which then reads as damaged. While the job runs, all three stores lie in one working folder.

**Cause.** `run` is given one place to write.

**Still open.** Two copies on one file system do not outlast it, and `run` cannot find a second: a node's local disk
is wiped with the job. To keep the stores beside every trace would double what the budget is there to cap, and guard
only against single sectors, so that is done only for jobs on several hosts. The stores still guard against the death
of any process or host, and the trace is synced and read back before they go. Long-lived stores keep the whole
promise. Likewise `simulate` and `replay` without a pace or a `--work-dir` sync only the finished trace. They name no
folder to read from and report nothing as saved before then, and their input can be played again, so syncs would cost
[most of their speed](../pipeline-speed.md) to protect nothing.

**Test.** `tests/bugs/stores/own_stores_share_one_disk.py`, which
checks that the damage is told, and costs only its own block.
