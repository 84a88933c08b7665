# Beside a few empty ranks, a finding says that ranks took 21% longer for 1.05 times the cells at the same cost

**Found by** an independent test of the readers, by a model.

**How it showed** Four ranks of 64 have no cells, and the rest have 950 to 1,050. The finding names 35 ranks that "took 21% longer than the others throughout. They had 1.05 times the cells, at the same 21.0 us each." Those figures cannot all be true, and the empty ranks go unnamed.

**Cause** The claim compares with the mean of the others, and `measure` in reasons.cc with their middle.

**Fix** The last pass holds the claim against the count, and leaves out "at the same cost each" if the claim's ratio is far above that of the units. The claim itself is true of the means. The empty ranks are still not named.

**Test** `tests/bugs/report/empty_ranks_make_half_the_others_heavy.py`.
