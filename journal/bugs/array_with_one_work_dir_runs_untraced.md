# Jobs of an array with one `--work-dir` ran without a trace

**Found by** An independent test of `laggard run`.

**How it showed** Four or five of six jobs that started together ran untraced.

**Cause** The free name was chosen some time before `mkdir`, and the loser did not choose again.

**Fix** `mkdir` itself claims the name, and the loser takes the next. A trace that appears between choosing `--out` and
checking it no longer fails the start either.

**Test** `array_with_one_work_dir_runs_untraced.py`, and
`test_twenty_jobs_that_start_and_end_together_in_one_folder_get_twenty_traces`.
