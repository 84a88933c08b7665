# Open MPI got no trace if the user's file of settings named a rank file

**Found by** Reading [an earlier fix](rank_file_in_a_setting_gets_no_trace.md).

**How it showed** With `orte_rankfile` in `~/.openmpi/mca-params.conf`, none of 20 steps was saved.

**Cause** The tracer's `mpirun` reads that file too, and refused a second policy of mapping.

**Fix** If that file has the setting, the tracer's `mpirun` gets it as an empty variable, and takes its hosts from the rank file. The site's files are not read, since a rank file is for one job.

**Test** `tests/bugs/launch_options/rank_file_in_the_users_settings_gets_no_trace.py`, which failed before.
