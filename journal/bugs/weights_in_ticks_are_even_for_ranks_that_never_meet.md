# In ticks, ranks that never meet all get the same weight, whatever their work

**Found by** an independent test of the readers, by a model.

**How it showed** Eight ranks make 100 passes each and finish, as in a sweep. Two have twice the cells, and work 4 s against 2 s. The report says to move work away from those two, but the weights are 988 to 1,018 for all. With marked steps they are 1,565 against 810. An MPI program that only meets in `MPI_Finalize` has such ticks by default.

**Cause** `make_up_for_absence` in rank_sums.cc scales each early finisher up to the whole run, as the manual says. A rank that never waited has then the same weight as any other, so the weights can show nothing. It finished early because it had less to do.

**Fix** A rank that finished keeps its own sum if the run has ticks, and no rank waited at all in the later half of the ticks before the first one ended. The dead are still weighed by the time in which they ran.

**Test** `tests/bugs/readers/weights_in_ticks_are_even_for_ranks_that_never_meet.py`.
