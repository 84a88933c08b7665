# MPI's waits use up the program's `name_bytes`

**Found by** an independent test of the clients, by a model.

**How it showed** A program asked for 512 bytes of names and needed 480. Under `run`, about 30 of its 80 regions were refused,
with a line that blamed the limit of 1,024.

**Cause** `shape_for` adds entries for the tool's regions, but no bytes for their names. This comes from reading the code.

**Fix** It is not mended yet.

**Test** `tests/bugs/in_process/mpi_waits_use_up_the_programs_name_bytes.py`.
