# A routine that all ranks run at once is said to run one after another

**Found by** Independent trials of release 1.3.

**Cause** Its time was a seventh of the wait among 8 ranks, and rose and fell with it, as every time does when a mesh grows.

**Fix** The two must rise and fall together as shares of the work. Turns that no queue in a wait shows are told with "may".

**Test** `tests/bugs/report/parallel_pack_called_taking_turns.py`.
