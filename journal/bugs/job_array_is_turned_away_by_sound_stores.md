# Most jobs of an array that share one `--run` are not saved on the long-lived stores, though all three are serving

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Each says falsely that "two of the given stores do not answer or take no more runs". It then saves on
stores of its own, which lie on one disk, and leaves a file that nobody asked for. Trigger: 20 jobs start together under
one name, and each sync of the stores' disks takes 0.2 s.

**Cause.** A job gave up on the stores after 3 s, even while they answered that names were taken, or were syncing its
own.

**Fix.** A taken name counts as an answer. That alone saved 18 of 20 jobs. A job also waits up to 20 s more while two
stores are syncing its promise, so hanging disks can delay its start by that much.

**Test.** `tests/bugs/stores/job_array_is_turned_away_by_sound_stores.py`.
