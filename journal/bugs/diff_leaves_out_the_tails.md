# `diff` leaves out the tails

**Found by** An independent test of the readers, by a model.

**How it showed** A run of 8.0 s that wrote its output after its last step was "faster: 2.0 s against 4.1 s", and that was called exact.

**Cause** The profile added up only the windows. Nothing in a trace said when a run finished, so time outside every region could not have been counted at all.

**Fix** `Endings.last_finish_ns` has that moment, in about 9 bytes of each record in which ranks finish. The total goes on to it, and each region has its tail. A group, or a trace of 1.4.0, goes by the lists of the longest tails, and is not exact if those leave time out. Under 0.1 s in both runs is left out, since the way out of a process varies by more than a short run's allowance.

**Test** `tests/bugs/diff/diff_leaves_out_the_tails.py`, and `Diff.TimeAfterTheLastStepIsPartOfTheRun`.
