# Two torchruns with local masters are mixed

**Found by** An independent test of the fixes to launches, by a model.

**How it showed** Two torchrun jobs on hosts of their own are still saved crosswise, if each master calls itself
localhost.

**Cause** `localhost` as a master told two jobs' hosts apart from nobody, and their steps were not noted.

**Fix** Ring folders of different steps are never joined, unless the job has an `srun` for each host.

**Test** `launch/two_torchruns_with_local_masters_are_mixed`.
