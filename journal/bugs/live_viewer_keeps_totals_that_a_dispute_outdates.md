# A live viewer kept total work that a late change of a region's kind had outdated

**Found by** An independent test of the operator's tools.

**How it showed** A rank's 10 ms were pictured as 16 ± 1 ms, and it came first among the slowest. A new viewer was right.

**Cause** Only the sketches were kept under whether their block's totals are outdated.

**Fix** Decoded planes and orders by slowness are too.

**Test** `tests/bugs/readers/live_viewer_keeps_totals_that_a_dispute_outdates.py`, which failed before.
