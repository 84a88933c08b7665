# A region that under half of the ranks run, at 20 us a cell, is exported as a sure fixed cost of every rank

- **Found by** an independent test of the exports, by a model.
- **How it showed.** A cell's cost and its doubt were both 0, with 10.7 ms as fixed.
- **Cause.** The count is no candidate if the middle holder spends no time in the region.
- **Fix.** That rule now holds only if one holder, or at most one in eight, runs the region, as with output.
- **Test.** `tests/bugs/counts/region_of_a_minority_is_a_sure_fixed_cost.py`
