# Orderly restarts make a budget gap

**Found by** an independent test of the core, by a model.

**How it showed** In a budget of 7,000 bytes, an agent got SIGTERM three times, 7 s apart, and was started again. The
third turned 8 to 140 steps into a gap, 5 times of 5, though the rings held them. With SIGKILL there was no gap, and
the trace took 2,600 bytes.

**Cause** Each flush borrows for a short block. One that cannot wait and does not fit `last_resort_bytes` is given up
(`BlockJob::give_up`), although the stopping agent could seal those steps for a wider window later.

**Fix** A block that only a stopping agent asks for may take 45% of what is left, so that a later window fits too. If it needs more it is not saved yet, where it was given up.
Its steps wait in the rings, and a stopping agent seals them.

**Test** `tests/bugs/budget/orderly_restarts_make_a_budget_gap.py`.
