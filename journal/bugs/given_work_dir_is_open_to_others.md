# Others could read the logs in a `--work-dir` that the user had made

**Found by** A trial with two users on three hosts.

**How it showed** A later launch's logs and the cluster files followed the job's umask. Under `umask 0` another user could
replace them, and make folders among the stores'. No trace, ring or secret was readable, and nothing at all in a folder that
`run` had made.

**Cause** Only the working folder's own mode kept others out.

**Fix** The coordinator and the supervisors have a umask of their own. The command keeps the user's.

**Test** `given_work_dir_is_open_to_others.py`, which failed before.
