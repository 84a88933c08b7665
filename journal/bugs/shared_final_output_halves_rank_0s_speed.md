# One final output still halves rank 0's exported speed if the others take a small part in it

**Found by** an independent test of the clients' and readers' fixes, by a model.

**How it showed** After 100 steps, rank 0 writes for 1.5 s and the others for 0.1 s. Its speed is 0.56 against 1.1, so a partitioner takes half of its cells away. Reading the input in step 0 does the same.

**Cause** `regular_columns` keeps a rare region that has any cost of a count, also a supposed one, and though no cell was counted in its step.

**Fix** A rare region must also run three times or more to count.

**Test** `tests/bugs/counts/shared_final_output_halves_rank_0s_speed.py`, which failed before.
