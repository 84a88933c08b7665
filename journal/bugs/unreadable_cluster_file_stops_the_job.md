# In a batch job, a cluster file that could not be read kept the program from running

**Found by** An independent test of `laggard run`.

**How it showed** The job ended with the tracer's error, and the program never started.

**Cause** The file was read before the block that lets a batch job go on. So were the budget, the ports and the
libraries' paths.

**Fix** All that is needed only for tracing now happens inside that block. After a failure the user's own words are run,
without the libraries that `run` had put into them.

**Test** `unreadable_cluster_file_stops_the_job.py`, and
`test_a_batch_job_runs_its_own_command_whatever_the_tracer_lacks`.
