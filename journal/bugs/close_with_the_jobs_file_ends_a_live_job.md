# Just after an outage of the stores, `close` with a job's own cluster file still ends that live job for good

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** Just after an outage of the stores, `close` with a job's own cluster file still ends that live job
for good. Trigger: the stores are stopped for 12 s, and `close` is given WORK/cluster.json. Release 1.4 has it too.

**Cause.** TakenLog gives a root time to return only if the cluster file has no identity.

**Fix.** Only the job's own writer skips it.

**Test.** `tests/bugs/stores/close_with_the_jobs_file_ends_a_live_job.py`.
