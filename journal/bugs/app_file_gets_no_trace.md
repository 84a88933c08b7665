# Open MPI's `--app` got no trace

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** `run` said that no process had recorded.

**Cause** The first guess was that `-x` does not reach an application file's programs. That is true, but the script
failed for another reason: Open MPI 4 also ignores the command's `--hostfile` there. The ranks ran beside `run`, and the
tracer's hosts elsewhere.

**Fix** mpirun gets a copy of the file, in the working folder, with `-x` on each line. The tracer starts on the hosts
that its lines name, on the command's, and on this one if a line names none.

**Test** `app_file_gets_no_trace.py` has both ways to name the hosts. `JoinsTheHostsOfProgramsThatEachNameTheirOwn`.
