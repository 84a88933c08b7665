# Two torchrun jobs with local masters are mixed

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** Two jobs had one run id and port, and each master called itself `localhost`. One host of each loaded
7 s longer. Each trace had two ranks of each job. Release 1.4.0 does the same.

**Cause** A loopback master agrees with any other, and the run id hides the Slurm step.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/two_torchruns_with_local_masters_are_mixed.py`, which is expected to fail.
