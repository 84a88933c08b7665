# Open MPI refused to start the program if `mca_base_env_list` was set in a file

**Found by** An independent test of `laggard run`.

**How it showed** mpirun aborted under `run`, and worked without it.

**Cause** `run` looked for the list only on the command line and in the environment, and otherwise added `-x`, which
Open MPI refuses beside it.

**Fix** `run` asks the `ompi_info` beside that mpirun for the list and its separator, with the command's own `--mca` and
`--tune`. That took 0.25 s, and takes 11 ms without loading components. Our names now come first in the list, so that an
`LD_PRELOAD=` in it keeps its libraries.

**Test** `env_list_in_a_file_stops_the_program.py`, and `test_open_mpis_list_of_variables_is_kept_wherever_it_is_set`.
