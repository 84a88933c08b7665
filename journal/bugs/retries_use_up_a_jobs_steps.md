# Retries on a dead host could use up a job's steps

**Found by** An independent test of the launcher under Slurm, by a model, as a lead.

**How it showed** While a host was dead, each launch of a script brought a retry, which takes two of Slurm's steps. So a
script had only a third of `MaxStepCount` for itself.

**Cause** Each new launch began the retries' pauses afresh.

**Fix** Only the first 32 retries are brought forward like that. Later ones come every 5 minutes, and at the command's end.
The count begins afresh when a further host is missed or killed. A first version lacked that, and an independent test by a model
found a killed tracer staying away for 5 minutes beside a dead node.

**Test** `Revivals.TakeFewOfTheStepsOfALongScriptWithADeadHost` and `ComeAsSoonBesideAHostThatHasLongBeenDead`.
