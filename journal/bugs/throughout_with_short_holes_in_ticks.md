# In ticks, a rank is slow "throughout" despite lulls of under half a second

**Found by** An independent test of the clients.

**How it showed** A rank that was no slower in 12 steps of every 40 got that word in 12 of 18 runs.

**Cause** A lull counts only from half a second on.

**Tried** The trace does not show where a step ends, so a short lull with a dozen waits is just as well the solver within one step. Ticks therefore never get the word,
but "on average over the whole run". The share of the ticks in which the rank was ahead is not told, since ticks that are shorter than a step make it low for any rank.
That changed only the words, so the script refuses both wordings.

**Fix** The half second stood in for the question whether a calm stretch is a lull or just another part of a step. The trace can answer that: in another part, the region does not run.
So a shorter stretch now counts if it holds four waits and the region took at least its usual share of it.

**Test** `tests/bugs/report/throughout_with_short_holes_in_ticks.py`.
