# A coupled job with a host file for each program got no trace

**Found by** An independent test of `laggard run` and the libraries.

**How it showed** Open MPI refused the tracer's launcher.

**Cause** The host options of all programs were copied into one, which may have only one host file.

**Fix** The programs' hosts are joined in one list. So are Intel MPI's `-host` options, which were not tried on Intel
MPI itself. A port or a user that only a host file gives is lost there.

**Test** `host_file_for_each_program_gets_no_trace.py`, and `JoinsTheHostsOfProgramsThatEachNameTheirOwn`.
