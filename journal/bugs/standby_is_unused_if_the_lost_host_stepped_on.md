# The standby is unused if the lost host had stepped on

**Found by** an independent test of the core, by a model.

**How it showed** All ranks had one step of 6 s. From 9 s on, one made calls but ended no step, and the others went on.
Another host was lost at 30 s. Only 15.4 s of its rank were saved, 5 times of 5. Without the slow step, 29 s were.

**Cause** The slow step puts off the change to ticks for a minute, and a leaf holds only two blocks.
`ScheduleKeeper::choose` falls back to the standby only if the silent rank holds up the very next step (`is_held_up`),
and this one has sent 128 more.

**Fix** While a rank is over two blocks ahead, the standby has more of its time than the leaf has in steps. Any silent rank then counts as holding the run up, and
when steps become whole again, none is saved until every host has reported since. That delays such a block by up to a beat.

**Test** `tests/bugs/ends/standby_is_unused_if_the_lost_host_stepped_on.py`.
