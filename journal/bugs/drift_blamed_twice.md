# Drifting ranks were named again as "the heaviest of the rest"

**Found by** An independent test of the report and the viewer.

**How it showed** All four were, with the drift's own excess.

**Cause** Lasting differences were dropped only if they named the very same set as another finding.

**Fix** They leave out the ranks that another finding names for half of the run or more.

**Test** `tests/bugs/report/drift_blamed_twice.py`.
