# A run was still saved too short if one of two equal ranks began late

**Found by** an independent test of the core, after [late_slow_rank_shortens_the_run](late_slow_rank_shortens_the_run.md).

**How it showed** A run of 18 s was saved as one of 12 s.

**Cause** No step lasts longer than some rank measured, and with ranks that do not wait, none measures another's late start.

**Fix** A start that is over a second late is part of the first step.

**Test** `ends/late_rank_still_shortens_the_run`.
