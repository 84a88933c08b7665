# Change to ticks drops a lost hosts steps

**Found by** an independent test of the core, by a model.

**How it showed** If steps get very short just after a host is lost, the run turns to ticks and throws away the whole steps that the leaf holds. The lost host cannot send them again, so the whole unsaved block becomes a gap.

**Cause** A change to ticks began at the last settled step, and leaves dropped the whole steps after it.

**Fix** Leaves keep those rows as [the fallback](../only-copies.md).

**Test** `ends/change_to_ticks_drops_a_lost_hosts_steps`; `OnlyCopies.AreSavedThoughTheRunTurnsToTicks`.
