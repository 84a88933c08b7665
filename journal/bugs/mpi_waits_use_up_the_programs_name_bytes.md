# MPI's waits used up the program's `name_bytes`

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program that had asked for room for its 80 names lost 29 regions.

**Cause** The ring had further entries for the MPI library's meters, but no bytes for their names.

**Fix** It has 4 kB more for those if the program sets `name_bytes`.

**Test** `tests/bugs/in_process/mpi_waits_use_up_the_programs_name_bytes.py`.
