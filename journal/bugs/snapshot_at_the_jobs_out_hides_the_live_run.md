# A backup's trace at a live job's `--out` hid the job from its readers

**Found by** an independent test of the operator's tools.

**How it showed** `close --data` wrote a trace from copies of a running job's stores, at the job's own `--out`. Readers of the job's cluster file then
showed 32 of 400 steps and an end, and a follower never ended.

**Cause** A reader turns from a job's stores to its trace, and took any file of the run's identity for that.
[The same mistake](close_at_the_jobs_out_passes_for_its_trace.md) had been mended only in `run`.

**Fix** A file that `close` has ended is read only if the stores do not answer, and it has all that this reader has seen. That is how the viewer
of a killed job gets its end. Cost: a new reader of such a job's cluster file first waits 5 s for the stores.

**Test** `tests/bugs/stores/snapshot_at_the_jobs_out_hides_the_live_run.py`.
