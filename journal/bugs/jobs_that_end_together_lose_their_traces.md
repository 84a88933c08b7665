# Jobs that ended together in one folder lost their traces to the temporary folder

**Found by** An independent test of `laggard run`.

**How it showed** Of an array of six that was cancelled, two or three traces went to the nodes' temporary folders.

**Cause** A free name was chosen before the copy. A job that then found it taken treated that as a failed disk.

**Fix** The trace is written once under a private name, and linked to the first name that `link` grants (`free_name.h`).
A name that holds this run's own trace, from another of its hosts, ends the search.

**Test** `jobs_that_end_together_lose_their_traces.py`, `free_name_test.cc`, and
`test_twenty_jobs_that_start_and_end_together_in_one_folder_get_twenty_traces`.
