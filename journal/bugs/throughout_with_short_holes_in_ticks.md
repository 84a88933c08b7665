# In ticks, a rank is slow "throughout" despite lulls of under half a second

**Found by** An independent test of the clients.

**How it showed** A rank that was no slower in 12 steps of every 40 got that word in 12 of 18 runs.

**Cause** A lull counts only from half a second on.

**Tried** The trace does not show where a step ends, so a short lull with a dozen waits is just as well the solver within one step. Ticks therefore never get the word,
but "on average over the whole run". The share of the ticks in which the rank was ahead is not told, since ticks that are shorter than a step make it low for any rank.
That changes only the words, so the bug stays open, and the script refuses both wordings.

**Test** `tests/bugs/report/throughout_with_short_holes_in_ticks.py`.
