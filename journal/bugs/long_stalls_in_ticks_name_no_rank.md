# In ticks, two long stalls of one rank were uneven steps of all

**Found by** An independent test of the clients.

**How it showed** They cost a tenth of the run, and `stragglers` listed both. It showed in about half of the runs.

**Cause** The two were found and joined, and then given back to the search for stalls on any ranks, which sees none of over three steps.

**Fix** Long ones are not given back.

**Test** `tests/bugs/report/long_stalls_in_ticks_name_no_rank.py`, which can pass by chance without the fix. A trace that had shown it is now
answered rightly.
