# One bad bit in a host's file of rows makes all later steps of the run a gap, and the aggregator logs no warning

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The aggregator passes the file over, gives up on that rank and ends the run. `close --rows` then
takes no more rows. Trigger: the hosts are given back while the stores and the aggregator are down, and one bit of a
file flips. The deadline is 10 s, where it is 900 s by default.

**Cause.** An aggregator refused a whole file for any damaged piece, and logged that only for debugging.

**Fix.** It warns, and takes the file once three looks have read the same bytes. A file that is cut short is still
awaited, with a warning.

**Test.** `tests/bugs/salvage/aggregators_ignore_a_file_with_one_bad_bit.py`.
