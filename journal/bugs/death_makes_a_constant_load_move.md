# A death made a constant load seem to move

**Found by** An independent test of the report, by a model.

**How it showed** The report advised rebalancing every 50 steps, and priced that above fixed weights.

**Cause** Weights were learnt from stand-in values for the time after the heavy rank's death, so they were too small, and work was dealt to ranks that had left.

**Fix** A rank's weight is that of its own life, and only ranks that are there give or take work.

**Test** `tests/bugs/report/death_makes_a_constant_load_move.py`.
