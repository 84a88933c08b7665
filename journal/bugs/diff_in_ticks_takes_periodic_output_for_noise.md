# In ticks, `diff` takes a program's periodic output for noise, and misses a real gain

**Found by** an independent test of the readers, by a model.

**How it showed** A program without steps has rank 0 write every 13 passes. An overloaded rank is then mended, and the run takes 3.85 s against 4.36 s, with no chance in either. "B shows no clear change", and "up to 13% counts as noise". The allowance varies with the outputs' places: the script misses a gain of 5%. If the same output comes in every pass, the allowance is 2%.

**Cause** `work_of_spans` cuts each run into 16 spans. The outputs fall into other spans in each run, and `standard_error` takes that for chance. Only runs with steps set such spikes apart. This comes from reading the code.

**Fix** It is open, and nothing was built. `diff` keeps only total work for each tick, so it cannot leave the output's region out of the noise.

**Test** `tests/bugs/diff/diff_in_ticks_takes_periodic_output_for_noise.py`.
