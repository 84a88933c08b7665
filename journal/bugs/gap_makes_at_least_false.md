# A gap turned a typical stall into a false "at least"

**Found by** An independent test of the report and the viewer.

**How it showed** "At least 190 ms", of stalls from 80 ms on. Savings also became ranges.

**Cause** Fewer windows than steps was taken for widening, but a gap is one window too.

**Fix** One function tells whether a saved window is wider than a step.

**Test** `tests/bugs/report/gap_makes_at_least_false.py`.
