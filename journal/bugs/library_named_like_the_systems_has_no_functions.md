# A library whose name begins like one of the system's has no functions

**Found by** an independent reading of the naming code.

**How it showed** By reading: `libeventgen` and `libmpi_utils` counted for their callers, `libompl` was waiting for threads, and `libblast` was BLAS.

**Cause** Files were classed by the first letters of their names.

**Fix** They are matched against patterns that say where the name ends.

**Test** `FileKind.ANameThatOnlyBeginsLikeOneIsThePrograms`. Each of its names begins with an entry of the old lists. It was not run on the old code,
where the function was private.
