# If heavy ranks stay while others end inside a widened window, the report's lower bound of the imbalance is false

**Found by** an independent test of the readers, by a model.

**How it showed** Eight ranks have equal work in every step. Six finish after 100 steps, and the other two take over their work. With that inside a widened window, `report` says that "the true imbalance is at least" many times what the same timings have at full detail, and its wall time is too short. `diff` of the two traces has the right total.

**Cause** `ranks_in_mean` divides a window's sum by the ranks of its average step, which holds only if its steps are alike. `diff` was mended for that, and the report was not.

**Fix** `report` shares the measure of `diff`: the ranks that stayed longest have the window's true length, and that gives the number by which its sums are divided. It is decoded, so it counts only if it differs by over 6% from the count by steps. [The other readers](lists_of_ends_in_a_window_invent_imbalance.md) followed.

**Test** `tests/bugs/finished_ranks/report_of_ends_in_a_window_invents_imbalance.py`.
