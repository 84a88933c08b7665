# Open MPI got no trace if a variable named its rank file

**Found by** An independent test of the clients.

**How it showed** With `OMPI_MCA_orte_rankfile`, the tracer's `mpirun` refused a second policy of mapping.

**Cause** It [dropped the rank file](rank_file_gets_no_trace.md) only from options, and knew one of its two names. Trying
Open MPI 4's other settings for mapping and binding showed that several old ones did the same.

**Fix** It gets none of those, from options or variables, and takes its hosts from the rank file however that is named.
One in the user's file of settings [came later](rank_file_in_the_users_settings_gets_no_trace.md). Resetting them all with `--mca` would cover that, but
puts empty arguments into every job's remote commands.

**Test** `rank_file_in_a_setting_gets_no_trace.py`, which failed before.
