# In ticks, one rank's stalls among neighbours were nobody's, or everybody's

**Found by** An independent test of the clients.

**How it showed** One rank of four lagged five times. The report named nothing, or "one process or another" with the advice to have all do it in the
same step.

**Cause** The delay reaches the ranks one step after another, and fills a tick of each. The replay put a barrier after every tick, so those ticks
stayed full when the rank was fixed, and it seemed to save nothing.

**Fix** If one rank works through the whole run and has the most work, and barriers would deny it half of that lead, the ranks are played without
them. Stalls on any ranks get no period in ticks, nor where a few steps hold them all. Beside a larger cause they are its waves.

**Test** `tests/bugs/clients/stalls_of_one_rank_blamed_on_all.py`.
