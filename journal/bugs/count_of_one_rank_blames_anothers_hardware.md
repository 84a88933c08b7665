# A count that only rank 0 states makes another rank "Slower", and is given the cost of all work

**Found by** an independent test of the readers, by a model.

**How it showed** Rank 0 alone counts the solver's iterations, and takes as long as the others. Rank 1 takes 50% longer. Its finding has the `nature` `slower` and blames the hardware, though neither it nor its peers have any count. The exported costs give that count all of rank 0's time.

**Cause** `in_proportion` in cost_model.cc looks only at points that have units. Those are even, so it accepts them, though seven ranks take the same time with none.

**Fix** No time is in proportion to a count if most ranks have none of it and take over half as long.

**Test** `tests/bugs/counts/count_of_one_rank_blames_anothers_hardware.py`.
