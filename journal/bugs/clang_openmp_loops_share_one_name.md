# Built with clang, all OpenMP loops of a program were one region

**Found by** an independent test of the MPI library.

**How it showed** 8.0 of 8.1 s were in `.omp_outlined`, which the report blamed.

**Cause** Before version 17, clang calls each directive's body `.omp_outlined.` and a number. Names were cut at that dot.

**Fix** With debug information, such a body has the name of the function in whose source it begins, as under gcc. Without, it
keeps its offset, as in `.omp_outlined.0x13f0`, and lies under its caller. The symbol before it is not evidence, since its own
function may have been inlined elsewhere.

**Test** `tests/bugs/function_names/clang_openmp_loops_share_one_name.py`.
