# `report --group` denied a barrier that all ranks meet in

**Found by** An independent test of the answers.

**How it showed** "Processes do not all wait for each other in every step."

**Cause** The other groups' values are zero there, so the group looked like a team that waits only for itself.

**Fix** A wait counts as a meeting if it joins all the ranks that the report is about.

**Test** `tests/bugs/report/group_denies_barrier.py`.
