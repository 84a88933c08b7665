# Own count of bytes is doubled

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** A program's own count `bytes sent` was twice the truth under `--mpi-bytes`.

**Cause** The program and the MPI library got one number for that name.

**Fix** Whichever names it later gets a count of its own, with `(own)` or `(MPI)` after the name.

**Test** `tests/bugs/counts/own_count_of_bytes_is_doubled.py`.
