# The standby is unused if the lost host had stepped on

**Found by** an independent test of the core, by a model.

**How it showed** All ranks had one step of 6 s. From 9 s on, one made calls but ended no step, and the others went on.
Another host was lost at 30 s. Only 15.4 s of its rank were saved, 5 times of 5. Without the slow step, 29 s were.

**Cause** The slow step puts off the change to ticks for a minute, and a leaf holds only two blocks.
`ScheduleKeeper::choose` falls back to the standby only if the silent rank holds up the very next step (`is_held_up`),
and this one has sent 128 more.

**Fix** None yet. It is open.

**Test** `tests/bugs/ends/standby_is_unused_if_the_lost_host_stepped_on.py`.
