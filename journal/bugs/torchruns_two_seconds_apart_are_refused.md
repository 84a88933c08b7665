# Two torchrun jobs that start 2 s apart are refused

**Found by** an independent test of the fixes to launches, by a model.

**How it showed** Two jobs had one run id, port and command, on hosts and in Slurm steps of their own. Each master called
itself `localhost`. One or both got no trace. Release 1.4.0 traces both.

**Cause** `Coordinator::judge` wants every pair of their hosts to have different masters, and the run id hides the step.

**Fix** It is not mended yet.

**Test** `tests/bugs/launch/torchruns_two_seconds_apart_are_refused.py`, which is expected to fail.
