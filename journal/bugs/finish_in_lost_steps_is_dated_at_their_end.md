# A finish in steps that two lost disks took along was dated at their end

**Found by** an independent test of the operator's tools.

**How it showed** A rank finished after step 99, within an `out_of_reach` gap of steps 24-399. The report said that it finished after step 399.

**Cause** The root finds such a rank already gone, and lists it at the first step after the gap. Readers took that for exact.

**Fix** As after a damaged block, they say that it left in the lost steps, and give `earliest_step`.

**Test** `tests/bugs/salvage/finish_in_lost_steps_is_dated_at_their_end.py`.
