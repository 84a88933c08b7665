# A slow host's finding named sound ranks too

**Found by** An independent test of the report, by a model.

**How it showed** With neighbours that fit no regular grid, 24 sound ranks were in the finding of a slow host.

**Cause** The model of the waits lacked the host's true neighbours, so their waiting for it passed for slow transfers of their own.

**Fix** Transfers that only a model finds [must show without it](../who-is-to-blame.md). We did not isolate which of those rules this case needs.

**Test** `tests/bugs/report/slow_host_takes_sound_ranks_along.py`.
