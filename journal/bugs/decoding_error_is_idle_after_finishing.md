# Without a clock, the error of decoding lengthens the run and is told as "idle after finishing"

**Found by** an independent test of the readers, by a model.

**How it showed** 64 ranks meet in a barrier in each step, so all have the same sum, and none ends early. The first step has a long set-up. `report` makes the run 1 to 2.5% longer than it was, calls that "idle after finishing", and adds it to the cost "with the time after processes had finished". With 40 steady regions and no set-up it was 1.5%.

**Cause** The wall time seems to be the largest of the ranks' decoded sums, and `take_account` books all that passes the mean as `finished`, even within the error bound. This comes from reading the code.

**Fix** It is still open.

**Test** `tests/bugs/report/decoding_error_is_idle_after_finishing.py`.
