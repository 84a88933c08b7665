# One small wait in a replayed file makes `diff` miss a rebalancing that `report` puts at a third of the run

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks solve for 120, 60, 70 and 70 s in A, and for about 80 s each in B. Both files also have 1 s in `MPI_Bcast`. `report` says that A took 121 s and B 82 s. `diff` says "B shows no clear change: 81.7 s against 81.7 s", and calls that exact.

**Cause** `diff` takes the mean process's sums as soon as any wait is recorded, even if that is far less than the busiest process's work. This comes from reading the code.

**Fix** Where the busiest rank's work is a tenth longer than the mean rank's sums, that work is the total. It is the same at every width of window.

**Test** `tests/bugs/diff/small_wait_hides_a_rebalancing_from_diff.py`.
