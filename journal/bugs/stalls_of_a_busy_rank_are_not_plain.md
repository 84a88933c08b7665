# In ticks, long stalls of a rank that hardly ever waits were uneven steps of all

**Found by** Repeated runs of `long_stalls_in_ticks_name_no_rank.py` on a busy machine.

**How it showed** Two stalls of 3 s on one of 64 ranks were in no finding on that rank, in about one trace of twelve.

**Cause** Noise had the ticks averaged, after which only the search for plain spells could find them. That asks that the rank fills a fifth more of
each tick than usual, for which a busy rank has no room.

**Fix** It is enough that it fills the tick.

**Test** `tests/bugs/report/stalls_of_a_busy_rank_are_not_plain.py`, which failed before.
