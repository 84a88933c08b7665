# In ticks, one rank's stalls among neighbours were often nobody's, or everybody's

**Found by** An independent test of the clients.

**How it showed** One rank of four lagged five times. The report named nothing, or "one process or another", or that rank and the one opposite.

**Cause** The delay reaches the ranks one step after another, and fills a tick of each. The replay put a barrier after every tick, so those ticks
stayed full when the rank was fixed. The searches saw only the ticks in which it worked alone, and each such scrap was too short to tell.

**Fix** Only the source keeps its lead. If one rank has gained its lead in a few stretches, during which some peers work on while others wait, those
stretches are one cause, and the ranks are played without barriers. Of 56 runs on a busy machine all name that rank alone, where 20 did.

Allowing the rank more waiting before barriers are dropped made a saving false in the oracle. Leaving out each rank that gives its lead back named
the right rank, but only in 42 runs, and priced it far too low in some.

**Corners** Among 16 ranks on a busy machine, noise hides the stretches in two runs of three. The loss is then told as uneven steps, as it is where
several ranks take turns to stall.

**Test** `Answers.InTicksDelaysThatPassAmongNeighboursAreTheirSources`, `tests/bugs/report/stalls_of_one_rank_blamed_on_all.py`, and for an unmodified
program `tests/bugs/report/stalls_of_an_unmodified_rank_blamed_on_all.py`.
