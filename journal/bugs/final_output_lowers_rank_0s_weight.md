# A brief final output lowers the exported weight of the rank that writes it

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks work alike for six steps of 300 ms, and rank 0 then writes for 5 ms. It has done the most, but gets the weight 890 against 1,037. With `--steps 4-`, as one selects the latest load, it gets 730 against 1,090, also with `--regions solve`.

**Cause** `make_up_for_absence` in rank_sums.cc takes the others for ranks that ended early, and credits them with a whole step for the one that the finish made. This comes from reading the code.

**Fix** Nobody is credited with the run's last step if a rank finished just before it, and it lacks most of the work of the step before.

**Test** `tests/bugs/readers/final_output_lowers_rank_0s_weight.py`.
