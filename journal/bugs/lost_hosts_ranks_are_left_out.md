# A killed job's last list leaves out a lost host's ranks without a word

**Found by.** An independent check of faults.

**How it showed.** Of four ranks, `info` said only "ranks 0-1 died in work".

**Cause.** Leaves drop processes whose agents are silent, and readers printed the list as the whole.

**Fix.** `info`, `report` and `status` end the list with "nothing is known of ranks 2-3". More cannot be known: the
places were in the lost host's memory, and a rank that is not hung has moved on since its last report. The same holds
when the tracer is killed with a job that had not hung, which therefore has no list.

**Test.** `tests/bugs/ends/lost_hosts_ranks_are_left_out.py`, which fails without the fix.
