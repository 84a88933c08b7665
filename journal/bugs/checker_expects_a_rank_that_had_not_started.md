# The simulation's checker expects a run to wait for a rank that has not started

**Found by** `simulation --rough --seed 92001443`.

**How it showed** "The run is wrongly called interrupted".

**Cause** The run had a deadline of 5 s. One host's agent came over 10 s late, and all ranks of the other had finished, but for one that had yet to start. The root ended the run at its
deadline, as the manual says. The checker allowed that only if all ranks of some host had ended.

**Fix** In the checker: a rank that starts more than the deadline after its host's others have ended does not count.

**Test** `simulation.rough_seed_92001443`.
