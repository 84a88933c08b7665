# Ranks with the same work in every step get unequal weights if one of them finishes exactly one step early

- **Found by** an independent test of the exports, by a model.
- **How it showed.** Equal ranks got 952, 952, 952 and 1,143. The release gives each 1,000.
- **Cause.** Any last step that a rank lacks is taken for a final output.
- **Fix.** A last step is an output only if it lacks most of the work of the step before, region by region.
- **Test.** `tests/bugs/finished_ranks/rank_with_one_step_less_gets_a_low_weight.py`
