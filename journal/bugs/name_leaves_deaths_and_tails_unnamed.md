# `name` leaves deaths and tails unnamed

**Found by** an independent test of the clients, by a model.

**How it showed** After `laggard name`, `info` and `report` still said that a rank died in `stripped+0x11f0`, a region that the
new trace lacks. Tails kept such names too.

**Cause** `copy_with_names` renames regions and whereabouts, but not the `Endings` of format 4. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/function_names/name_leaves_deaths_and_tails_unnamed.py`.
