# The page for two runs kept the verdict that it gave while one was live

**Found by** An independent test of the operator's tools.

**How it showed** It still said "B did not finish" after the end, where `diff` said "faster".

**Cause** The answer was kept under the runs' numbers of steps, and the last step had been saved before the end.

**Fix** The server and the page also go by whether each run has ended.

**Test** `tests/bugs/stores/pair_keeps_the_verdict_of_an_open_run.py`, which failed before.
