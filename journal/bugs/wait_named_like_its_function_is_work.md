# An own wait with its function's name was saved as work

**Found by** an independent test of the MPI library.

**How it showed** `halo()` marked its `MPI_Waitall` as the wait `halo`. Of 2 s of waiting the trace had none, and a rank with thrice the work got an all-clear.

**Cause** The agent made a work region for the function. So each rank had both kinds under one name, and a tie is work.

**Fix** A function gives way to a region of the other kind that the process has named, and is `halo (function)`. If it had been sent by then,
it stays in the process's list, and loses the tie. Its earlier time then counts as the wait's, and `report` says that the kind is disputed.
Where only some ranks name the region, most ranks still win, as they do among marked regions.

**Test** `tests/bugs/function_names/wait_named_like_its_function_is_work.py`, which failed before, and `Translator.AFunctionGivesWayToAWaitOfItsName`.
