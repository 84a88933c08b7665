# In an unmodified program with steps, a stall in a function that seldom runs is not listed

**Found by** an independent test of the MPI library, by a model.

**How it showed** Steps take 20 ms. Once, rank 1 spends 200 ms in a function that it runs at no other time, such as a rehash or a collection of garbage. `stragglers` lists nothing of it, and `report` has no finding. It is listed if the same time is in the usual function, if the clock cuts the run, or if samples fail to name the function.

**Cause** Samples give that function a region, and `stragglers` leaves out work in a region that the process otherwise skips. That rule suits regions that the programmer chose. Here it makes a better name hide the stall.

**Fix** A sampled function that runs in under an eighth of the steps is listed where it makes its rank's total work 2.3 times that of the steps beside it. The first and the last step are left out, and so is a function in which ten ranks take alike.

**Test** `tests/bugs/report/stall_in_a_rare_function_is_not_listed.py`, and `Stragglers.AStallInARegionThatIsOtherwiseSkippedCountsOnlyIfSamplesNamedIt`.
