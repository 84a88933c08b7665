# If the disks of the long-lived stores hang, a short job gets no trace at all, and a longer one loses steps

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** The tracer waits 23 s before it turns to stores of its own. By then `run` has left, or the rings have
overflowed. Trigger: the stores' syncs hang. Release 1.4 does not have it.

**Cause.** reserve_run() waits kPatienceWithDisks while two stores are syncing, whatever the job does meanwhile.

**Fix.** That change was undone, so it waits 3 s.

**Test.** `tests/bugs/stores/hung_stores_hold_up_a_jobs_tracer.py`.
