# Most jobs of an array that share one `--run` are not saved on the long-lived stores, though all three are serving

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Each says falsely that "two of the given stores do not answer or take no more runs". It then saves on
stores of its own, which lie on one disk, and leaves a file that nobody asked for. Trigger: 20 jobs start together under
one name, and each sync of the stores' disks takes 0.2 s.

**Cause.** A job gave up on the stores after 3 s, even while they answered that names were taken, or were syncing its
own.

**Fix.** A name that is taken counts as an answer, and the job goes on for up to 6 s. It leaves out names that are only
reserved, and strides far ahead after a slow contest or a second loss. All its questions share their connections, where
each name had cost three handshakes. With all 20 jobs and the stores on one core, 18, 20, 15 and 12 jobs were saved on the
stores before, and 20 in each of three tries after.

One promise still gets only 3 s. Waiting longer was tried and undone: under load, 119 of 160 short jobs then had no trace
at all, and [hanging disks](hung_stores_hold_up_a_jobs_tracer.md) did the same. A job that turns to stores of its own
loses no step, and now says truly whether the given ones were silent or slow.

**Test.** `tests/bugs/stores/lost_contest_for_a_name_sends_a_job_away.py`, which failed before, and
`tests/bugs/stores/job_array_is_turned_away_by_sound_stores.py`.
