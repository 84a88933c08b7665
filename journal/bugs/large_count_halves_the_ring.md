# Large count halves the ring

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** With one count of 10^10, an outage of 3,300 steps made a gap of over 800, in a ring that should hold 4,096.

**Cause** One value past 32 bits gave every value of its row eight bytes.

**Fix** Such a row stays narrow, and ends in eight bytes for each large value. A row of 40 values takes 232 bytes, where it took 384. An agent of 1.4.0 takes such a row for damage, so a program with the new recorder needs the new tracer.

**Test** `tests/bugs/counts/large_count_halves_the_ring.py`, and `CountTest.ALargeCountTakesEightBytesMore`.
