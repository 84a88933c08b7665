# A dead node put off the revival of another's tracer

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** A job's spare node was dead. The tracer on another was killed, and stayed away for up to 5 minutes, so `scancel` left 462 of 590 steps.

**Cause** The retries' pauses, and [their count](retries_use_up_a_jobs_steps.md), began afresh only once no host was missed.

**Fix** They do whenever a further host is missed or killed.

**Test** `launch/dead_node_delays_anothers_revival`, and `Revivals.ComeAsSoonBesideAHostThatHasLongBeenDead`.
