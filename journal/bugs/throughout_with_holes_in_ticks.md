# In ticks, a rank that was slow half of the time was slow "throughout"

**Found by** An independent test of the clients.

**How it showed** Spells of 2.7 s read "24% longer throughout", and so did a checkpoint every second.

**Cause** Ticks may lie anywhere in a step, so holes were not sought there, and averaging had filled them.

**Fix** The exact series shows stretches of half a second and four waits in which no rank stands out. With a tenth of the run in those, it reads "on
average, though not at all times". The spells are not dated.

**Test** `Answers.InTicksARankThatIsSlowInSpellsIsNotSoThroughout`, and `tests/bugs/report/throughout_with_holes_in_ticks.py`.
