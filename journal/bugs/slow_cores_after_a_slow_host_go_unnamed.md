# Two slow cores after a slow host got no finding

**Found by** An independent test of the report, by a model.

**How it showed** They cost 9% of the run.

**Cause** It needed neighbours that fit no regular grid, whose waiting passed for slow transfers.

**Fix** The same as for [the slow host's sound ranks](slow_host_takes_sound_ranks_along.md).

**Test** `tests/bugs/report/slow_cores_after_a_slow_host_go_unnamed.py`.
