# `close` makes a trace of an earlier job's rows for a later job of that name, though it is given that job's own file

**Found by.** An independent test of the fixes to unsaved rows and the stores, by a model.

**How it showed.** No aggregator of either job ever ran. The first job's agents sealed its rows. The second job, with
other aggregators, was killed. `close` with the second job's cluster file ends the run for good with the first one's
values, and exits 0. Trigger: an earlier job of the name. Release 1.4 does not have it.

**Cause.** For a run without a record, Closer (src/salvage/completion.cc) takes no marks from the cluster file.

**Fix.** The file's identity and aggregators stand in for the log's.

**Test.** `tests/bugs/salvage/close_gives_a_job_its_namesakes_rows.py`.
