# An agent frees its unsaved rows on the word of another job's root, if that has the same name and secret and is further on

**Found by.** An independent test of salvage, by a model.

**How it showed.** The other job has its own stores, identity, list of aggregators and number of ranks. All calendars
are right. Trigger: that job has the address of this run's absent second aggregator, and this run's own pauses for 5 s.

**Cause.** An agent learnt from any plan that came under its run's name.

**Fix.** A plan has its header's digest of the aggregators. Once a role knows one, it drops every message with another.
Until then it goes by its own cluster file: see [proof of a run](../proof-of-a-run.md).

**Test.** `tests/bugs/failover/namesakes_plan_frees_unsaved_rows.py` and `namesakes_plan_is_believed_if_it_comes_first.py`.
