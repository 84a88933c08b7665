# Salvage added its own patience to a run's length

**Found by** a review of the code that dates a run's end, by a model.

**How it showed** Two agents sealed ranks that still ran, the second after about 15 s. `close` saved a run of 19.1 s.

**Cause** If a run ends in a gap, a running rank's last report says how long it was. Salvage makes those reports itself,
and lets 4 s of its own time pass before it gives up on the last rows.

**Fix** Salvage puts the latest moment of any segment in place of its last report's. Marking its rows as a segment's would
have dropped the gap's time altogether.

**Test** `tests/bugs/salvage/salvage_adds_its_patience_to_the_runs_length.py`, which failed before.
