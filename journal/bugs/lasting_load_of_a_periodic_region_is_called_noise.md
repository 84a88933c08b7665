# Lasting differences in a region that runs every tenth step are called noise

**Found by** an independent test of the readers, by a model.

**How it showed** All ranks solve for 20 ms in each step, and sort their particles in every tenth, for 0 to 90 ms by rank. Each rank takes the same time at every sort, to 1%. The one finding says of that region "The slowest is another from one step to the next, as with noise or work that varies at random", and advises seeing whether "the machine is noisy". That came in 24 of 40 draws, of 8 or 64 ranks.

**Cause** Lasting differences were priced by one weight for each phase, which does harm in the steps that skip the region. And the test for noise looked at all steps, nine in ten of which had only noise.

**Fix** A region that most steps skip is priced by its own totals. The test for noise looks only at the steps in which the most uneven region ran.

**Test** `tests/bugs/report/lasting_load_of_a_periodic_region_is_called_noise.py`.
