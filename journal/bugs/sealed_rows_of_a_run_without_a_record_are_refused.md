# A run whose rows are all sealed on the stores gets no trace, if its aggregator died before the first record

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The agents log that their segments are on two stores, write nothing to `--rows`, and exit. `runs`
then says "No runs", an aggregator that is started again waits for ever, and `close` says that the stores hold nothing
of the run, with `--cluster`, `--data` or `--rows --if-any`. Trigger: the run's one aggregator is killed before the
ranks begin, and is started again after the hosts were given back.

**Cause.** Each form of `close` refused a run without records before it looked for segments.

**Fix.** All three look first. Agents do not know the aggregators' flags, so that trace has the default budget and
bounds. An aggregator that is started again still waits, since it cannot tell those rows from an earlier attempt's.

**Test.** `tests/bugs/salvage/sealed_rows_of_a_run_without_a_record_are_refused.py`.
