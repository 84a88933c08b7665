# `close` ends a run without the rows that its hosts sealed, if a second job was ever started under its name

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The second job is rightly not saved, but its agents leave segments on the stores. `close` takes those
for the run's own, finds them foreign, and ends the run for good at its last saved step. It exits with 0 and marks
nothing. Trigger: a second job with more steps is started under the live run's name. The aggregators are killed, the
ranks finish, and the hosts of both jobs are given back.

**Cause.** Of two copies of a rank, `close` fetched only one, or kept the one with more steps, whichever job it was of.

**Fix.** It fetches all, and `choose_copies` keeps those that were opened when the log says. See [whose rows they
are](../whose-rows.md).

**Test.** `tests/bugs/salvage/second_jobs_segments_displace_the_runs_own.py`.
