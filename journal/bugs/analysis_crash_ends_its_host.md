# A crash of the analysis ended the viewer, or the Python program that asked for it

**Found by** Reading, after [the crashes of `report`](report_crashes_on_empty_steps.md) were mended. No trace is known that still causes one.

**How it showed** With a fault put into the analysis, `view` and Python died of its signal. No trace is harmed. `run` makes its answer in a child, and goes on.

**Cause** Both ran the analysis in their own process, and can catch only exceptions.

**Fix** Reports, lists of stalls and comparisons are made by an analyst (`src/query/analyst.h`): the viewer's own program started anew, or `laggard-analyst` in Python's package.
It gets the heads that its parent's trace has taken in, and reads bodies through its parent. So it answers for the same steps, also of a removed file or of a live run whose stores have gone.
A forked child was no way: it has no workers, and can inherit another thread's lock. Nor was a new `laggard report`, which needs the file or the stores.

It costs a process's start and a second reading of the manifests for each answer, and a reader now keeps its manifests in memory.

**Test** `tests/test_analysis_crash.py`, whose crashes end the viewer and Python without the fix. For `run`, `test_a_crash_of_the_report_costs_neither_the_trace_nor_the_status`.
