# After one group had finished, the other was a "slow group"

**Found by** An independent test of the operator's tools.

**How it showed** Both had the same even work.

**Cause** The finished group's zeros were taken for a quick group's times.

**Fix** A group has no lead in steps in which it runs alone. Nor is a whole group that goes on said to run on alone.

**Test** `tests/bugs/finished_ranks/finished_group_makes_the_other_slow.py`.
