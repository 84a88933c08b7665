# In ticks, one rank's stalls among neighbours are often nobody's, or everybody's

**Found by** An independent test of the clients.

**How it showed** One rank of four lagged five times. The report named nothing, or "one process or another" with the advice to have all do it in the
same step.

**Cause** The delay reaches the ranks one step after another, and fills a tick of each. The replay puts a barrier after every tick, so those ticks
stay full when the rank is fixed, and it seems to save nothing.

**Still open** If one rank works through 98% of the run and has the most work, and barriers would deny it half of that lead, the ranks are now played
without them. Stalls on any ranks get no period in ticks, so that advice is gone. That names the rank in only some runs: four of eight on a busy
machine, where it was none. The likely reason is that noise makes it wait for over 2%.

**Test** `tests/bugs/clients/stalls_of_one_rank_blamed_on_all.py`, which is expected to fail now and then.
