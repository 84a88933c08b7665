# Most jobs of an array that share one `--run` are not saved on the long-lived stores, though all three are serving

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Each says falsely that "two of the given stores do not answer or take no more runs". It then saves on
stores of its own, which lie on one disk, and leaves a file that nobody asked for. Trigger: 20 jobs start together under
one name, and each sync of the stores' disks takes 0.2 s.

**Cause.** A job gave up on the stores after 3 s, even while they answered that names were taken, or were syncing its
own.

**Fix.** Only in part. A job tries a name that is far ahead once it has lost three and half of its 3 s, or lost one that was free when it
asked and spent 150 ms. The second rule's gain is not proven: with syncs of 0.35 s, 0 of 3 runs failed with it and 1 of 3
without, and beside nine other scripts on two cores 3 of 20 jobs still gave up. It still gives up if a
single promise takes 3 s, as when other jobs' saving keeps the disks busy. Waiting longer saved all 20 jobs on a quiet machine, and was undone: under load, 119 of 160 short jobs
then had no trace at all, and [hanging disks](hung_stores_hold_up_a_jobs_tracer.md) did the same.

**Test.** `tests/bugs/stores/job_array_is_turned_away_by_sound_stores.py`.
