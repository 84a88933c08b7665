# A program that loaded a Fortran plug-in again crashed under `run`

**Found by** An independent test of the libraries.

**How it showed** SIGSEGV in the plug-in's first MPI call.

**Cause** A wrapper kept the address of a call in MPI's Fortran library, which had come back elsewhere.

**Fix** All addresses are found again whenever a library of MPI's is loaded.

**Test** `reloaded_fortran_plugin_crashes.py`.
