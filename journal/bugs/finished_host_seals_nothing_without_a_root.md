# An agent that has never heard the run's clock does not seal its finished ranks' rows, though all three stores serve. If its host then goes, all those steps are lost

**Found by.** An independent test of a record of clients against the promises, by a model.

**How it showed.** Trigger: the aggregators start late. One host's rank finishes before then, and that host is lost 15 s
later.

**Cause.** An agent waited without limit for the run's clock before it sealed a ring unasked.

**Fix.** It waits 3 s. The price is that such a ring then rests on its host's calendar, even if the aggregators come
later.

**Test.** `tests/bugs/ends/finished_host_seals_nothing_without_a_root.py`.
