# A stall on a step of periodic output is not listed

**Found by** reading [an earlier fix](slow_checkpoint_hidden_as_periodic.md).

**How it showed** An output step took 570 ms more than other steps, where the other eleven took 200 ms more, within 1%. `stragglers` listed nothing.

**Cause** An episode of a periodic series is listed only with over three times the series' usual excess.

**Fix** In a steady series it takes less: ten times the share by which neighbouring episodes usually differ, and at least half as much again.

**Test** `tests/bugs/report/threefold_checkpoint_passes_for_periodic.py`, which failed before.
