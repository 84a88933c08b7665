# An agent that has not heard the run's clock seals nothing unasked

**Found by** an independent test of the core, by a model.

**How it showed** The aggregators started late. A host was lost 15 s after its rank had finished, and none of the 50
steps was saved, though all three stores had served throughout.

**Cause** `Sealing::tend` (`src/agent/sealing.cc`) seals only rings that `is_final`, and one that `may_yet_be_placed` is
not, for however long. Only SIGTERM ends that wait.

**Fix** Not mended yet.

**Test** `tests/bugs/ends/finished_host_seals_nothing_without_a_root.py`.
