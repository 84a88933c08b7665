# One stop kept the report from learning who waits for whom

**Found by** The oracle's runs with mishaps, read by a model.

**How it showed** A job was stopped for one step of 83. Its slow link was not named, and an overload that the link hid was promised 10.2 s where it saved 0.02 s. Six of the 21 false runs of 420 were of this kind.

**Cause** A stop inside a wait would be learned as a slow transfer, so no waits were followed in a run with any stop. The report then supposed barriers, and gave narrow savings by them.

**Fix** The waits are followed in a copy of the run, in which the steps of each stop and the one after it have the figures of the steps that follow. That needs 48 steps that no stop touched. Which regions set the pace is still judged in the true run:
in the copy, a wait that only the stopped rank entered was lost. In the 120 runs with a stop and the 32 other false runs that we compared, 272 of 308 large causes were then named, where 236 had been.

**Test** `test_what_was_once_false_is_true` in `tests/test_oracle_mishaps.py`, whose cases failed before.
