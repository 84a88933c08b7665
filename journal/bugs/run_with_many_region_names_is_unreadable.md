# A run whose ranks together name over 8,192 regions leaves a trace that no reader opens. All its saved windows vanish

**Found by.** An independent test of the readers, by a model.

**How it showed.** Sixteen ranks each time one task a step under the task's own name, 1,000 in all, which is within a
process's limit of 1,024. Every block is saved, folded as documented. But blocks keep different names, and once the
8,193rd appears, `info`, `windows`, `slowest`, `export`, `verify`, `report` and Python all fail with "the trace has more
than 8192 regions", even for step 0, which was readable until then. No page of the manual has that limit, and no writer
keeps to it. Trigger: 16,000 names over the run.

**Cause.** Readers refused a trace at its 8,193rd region, a limit that no writer kept.

**Fix.** Readers have no such limit, and find columns through an index. A limit in the writer was rejected, since it
would not open the traces that exist. `replay` still refuses an exported file with so many regions.

**Test.** `tests/bugs/readers/run_with_many_region_names_is_unreadable.py`.
