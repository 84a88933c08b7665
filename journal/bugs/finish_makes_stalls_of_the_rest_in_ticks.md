# In ticks, steady ranks were listed as stalled once another had finished

**Found by** An independent test of the clients.

**How it showed** In an unmodified ensemble of three, two members "took 2.33 s" for a usual 1.14 s from the first one's end.

**Cause** The finished rank counted as an idle peer, so the busy ones were few.

**Fix** Only ranks that still run count.

**Test** `Stragglers.InTicksAFinishMakesNoStallOfTheRest`, and `tests/bugs/report/finish_makes_stalls_of_the_rest_in_ticks.py`.
