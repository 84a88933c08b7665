# Ticks after a lost finished host are dropped

**Found by** an independent test of the record of clients, by a model.

**How it showed** A host is lost 2 s after its rank has finished in step with the others. A change to ticks then costs the rest of the run.

**Cause** A change to ticks dropped the whole steps and the end that only a leaf held, and asked the lost host for them again.

**Fix** Leaves keep those rows as [the fallback](../only-copies.md), and the run saves them before it goes on in ticks.

**Test** `ends/ticks_after_a_lost_finished_host_are_dropped`; `OnlyCopies.AreSavedThoughTheRunTurnsToTicks`.
