# A region that was named before set-up lost its number to a later one

**Found by** an independent test of the recorder and its MPI library.

**How it showed** `halo` got 0.22 s for a true 0.02.

**Cause** Names from before set-up were copied into the ring only as far as they fitted, though the program held the numbers of
all.

**Fix** The ring is made large enough for them, which takes up to 64 KB more.

**Test** `tests/bugs/in_process/early_region_number_given_twice.py`.
