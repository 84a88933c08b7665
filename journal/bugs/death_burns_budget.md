# After a rank's death, records of gaps spent a small budget

**Found by** an independent check of the promises under load.

**How it showed** Half of the gap had the reason `budget`, and named no rank.

**Cause** A block that is all gaps was not paced.

**Fix** After a death, one that passes the pace is widened like any other. A live reader then sees the gap grow in larger parts.

**Test** `ends/death_burns_budget`, which fails before the fix.
