# Lost root host takes all unsaved ticks

**Found by** an independent test of the core, by a model.

**How it showed** In ticks, the loss of the root's host takes every unsaved tick with it, though another host had all their rows.

**Cause** A new root went back to the ledger's schedule, so leaves and heirs dropped the rows that were cut by its predecessor's longer ticks.

**Fix** A new root keeps the last plan's schedule if that begins with the unsettled steps. Heirs add their rows up to longer ticks, as leaves do.

**Test** `failover/lost_root_host_takes_all_unsaved_ticks`; `OnlyCopies.AreSavedInTicksThatLengthen`.
