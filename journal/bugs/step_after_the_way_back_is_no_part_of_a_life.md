# A step just after the way back from ticks fails the check of a rank that has finished

**Found by** `simulation --rebooted --seed 8000122`, one of about 11,000 fresh seeds. No host is lost in it.

**How it showed** The checker says that step 2119 is no part of the life of rank 2. That rank finished 0.1 s before the run went back to steps, with the very step at which it went back. Its host was given back 3 s later.

**Open.** It is not known whether the value or the checker is wrong.

**Test** That seed is an expected failure in `tests/sim/CMakeLists.txt`. Its run changes with the simulation.
