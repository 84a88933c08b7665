# An agent frees its unsaved rows on the word of another job's root, if that has the same name and secret and is further on

**Found by.** An independent test of salvage, by a model.

**How it showed.** The other job has its own stores, identity, list of aggregators and number of ranks. All calendars
are right. Trigger: that job has the address of this run's absent second aggregator, and this run's own pauses for 5 s.

**Cause.** An agent learnt from any plan that came under its run's name.

**Fix.** A plan has its header's digest of the aggregators. Once a role knows one, it drops every message with another.
A role that has heard no plan yet still believes the first.

**Test.** `tests/bugs/failover/namesakes_plan_frees_unsaved_rows.py`.
