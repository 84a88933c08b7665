# A crash of the analysis would end the viewer, or the Python program that asked for it

**Found by** Reading, after [the crashes of `report`](report_crashes_on_empty_steps.md) were mended. No trace is known that still causes one.

**How it showed** With a fault put into the analysis, `view` and Python die of its signal. No trace is harmed. `run` makes its answer in a child, and goes on.

**Cause** Both run the analysis in their own process, and can catch only exceptions.

**Still open** Two ways were examined, and neither was built. A forked child has no workers, can inherit another thread's lock, and cannot share the connections of a live run.
A new `laggard report` cannot read a live run whose stores have gone, which the viewer still holds. It needs a new process that reads the log through its parent.

**Test** `tests/test_analysis_crash.py`, which is expected to fail. For `run`, `test_a_crash_of_the_report_costs_neither_the_trace_nor_the_status`.
