# A rank that died before its host was lost can get too late a time of death

**Found by** `simulation --rebooted --seed 7001467`, one of about 10,000 fresh seeds.

**How it showed** A rank died at 3.5 s, before its first step, and its host was lost at 14.6 s. The trace says that it ended, with an unknown status, between 8.0 and 23.4 s.

**Cause** By reading, not confirmed. A heard segment tells of a rank's end only together with all its rows. After two failovers and a change of schedule, no leaf knew of that end.
The rank then departed with the rest of its host, and took their last word for its own last sign of life.

**Open.** A last word should say whether its rank still ran, and one that did not should get the run's start as its earliest time.

**Test** That seed is an expected failure in `tests/sim/CMakeLists.txt`. Its run changes with the simulation.
