# A threefold stall was not listed if the steps around it were longer for every rank

**Found by** An independent test of the answers.

**How it showed** With sub-cycling, 0 of 10 stalls were listed.

**Cause** Both searches took what the rank did in the nearest steps as its usual time, however long those were for all.

**Fix** Steps that were about as short for all ranks are taken, if there are some within 32. Scaling the neighbours by the common level was
not tried, since it makes a stall of every rank that does not shrink with the rest. Taking all steps that are no longer made false stalls
where steps are tiny in between, so they must be alike. Traces of earlier releases lack these among their stored stalls, but the search of
the values finds them.

**Test** `tests/bugs/report/stall_in_short_step_missed.py`.
