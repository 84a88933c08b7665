# Fortran NaN time kills program

**Found by** An independent test of the libraries and bindings, by a model.

**How it showed** Under `-ffpe-trap=invalid`, `laggard_add` with a quiet NaN raised SIGFPE, even untraced.

**Cause** An ordered comparison signals on a NaN.

**Fix** The bits of the exponent are tested first.

**Test** `tests/bugs/in_process/fortran_nan_time_kills_program.py`.
