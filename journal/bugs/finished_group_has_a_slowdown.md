# `report --group` called the life of a group that ends early a slowdown

**Found by** An independent test of the day's fixes to the answers.

**How it showed** Release 1.2 crashed on this trace.

**Cause** The empty steps after the group's end were taken for its usual ones.

**Fix** A group's report ends where its last rank does.

**Test** `tests/bugs/finished_ranks/finished_group_has_a_slowdown.py`.
