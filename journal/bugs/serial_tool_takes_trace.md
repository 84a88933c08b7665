# A serial tool in the job's script took the trace file

**Found by** An independent test of the libraries.

**How it showed** The parallel run went to `NAME.launch2.lag`.

**Cause** Open MPI's `MPI_Init` sets `PMIX_RANK` itself, which was then read as a launcher's. With stubs for MPI the
size was unknown, and so not 1.

**Fix** The variable is read before `MPI_Init`, and an unknown size comes from the launcher.

**Test** `serial_tool_takes_trace.py`, also with `STUB=1`.
