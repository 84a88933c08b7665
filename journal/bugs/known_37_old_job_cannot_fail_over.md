# A job of release 1.0 cannot replace a silent root on today's stores

**Found by** known from the journal, and then shown by an independent test of the stores.

**How it showed** Its root was paused, and saving stopped until somebody called `runs` or `status`.

**Cause** A lease ends only after a candidate's CANVASS, and 1.0's candidates send the same LOOK as readers.

**Still open** Nothing else tells such a candidate from a reader. To doubt the root at every LOOK would wake it for each
reader and watcher of every job, and to tell them apart by their pace is code for that release alone. The rows wait in
the rings meanwhile, and `laggard runs` ends the lease. Programs that are linked with 1.0's recorder are not affected
under today's `run`.

**Test** `tests/bugs/stores/known_37_old_job_cannot_fail_over.py` still fails.
