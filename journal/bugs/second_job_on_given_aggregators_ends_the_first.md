# A second `run` with the same aggregators ends the live job's run, and takes its trace

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job ran under `laggard run --cluster FILE`, whose file names a hand-started aggregator and the run.
A job of 50 steps was started with the same command. About 8 s after its end the first job's run was ended for good as
interrupted, with about 900 of 2,500 steps, and no gap for the rest. Both `run`s wrote that trace, the second as its
own, and neither they nor the root warned. 5 of 5. The same happens if the first job's agents were started by hand. If
the first job is dead and its rows are all sealed on the stores, the second `run` ends it after 8 of 500 steps, and no
`close` gets the rest. docs/cluster.md promises that a second job under a live run's name is not saved, and that the
root logs an error.

**Cause** With given aggregators `claim_run` (src/launch/recording.cc) refuses only a run that has ended, and the job
has no identity. `Prober::probe` sends `end_run`, which `Root::take_request` obeys from anyone, and `require_whole`
checks no empty identity. The dead case goes through `complete_run`, as in
close_with_an_earlier_attempts_rows_destroys_the_runs_own.

**Fix** A run that has any record is another job's. `run` then uses only the given stores, with aggregators of its own
and the next free name. Two jobs that both start before the run's first record are not told apart.

**Test** `tests/bugs/launch/second_job_on_given_aggregators_ends_the_first.py`.
