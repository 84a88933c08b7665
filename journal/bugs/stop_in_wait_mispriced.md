# A stop at the end of a wait was priced at its length over the number of ranks

**Found by** An independent test of the report and the viewer.

**How it showed** 6.0 s "would save 1.07 s to 2.11 s", and the rest was turns.

**Cause** The others wait for such a rank in the next step, and each step was priced by itself.

**Fix** What is left of the stop is carried into the next step's waiting.

**Test** `tests/bugs/report/stop_in_wait_mispriced.py`.
