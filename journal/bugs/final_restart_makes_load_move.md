# A fixed load and a final restart file were called "Moving load"

**Cause** One stop of a path on other ranks was enough for the load to move.

**Fix** A quarter of the stops must be on other ranks, and one rank more or less at the edge is no move.

**Test** `tests/bugs/report/final_restart_makes_load_move.py`.
