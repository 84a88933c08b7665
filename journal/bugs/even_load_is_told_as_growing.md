# A rank that was evenly slow was told as imbalance that grows and falls back

**Found by** A check of ordinary MPI programs on a busy machine, and an independent test of the clients.

**How it showed** In about one run in ten under load, a rank with four times the work throughout was said to climb for 933 ms
and fall. Likewise a rank that was twice as slow in one spell.

**Cause** Noise gave a few falls. The imbalance was then correlated with the time since the last: in one trace because ticks
had doubled in length, and in the other through the one spell.

**Fix** Ticks are scaled to one length first, and the growth must also show without the worst period.

**Test** `tests/bugs/report/even_load_is_told_as_growing.py`, on both traces. It failed before.
