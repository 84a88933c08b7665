# A root whose host lost large packets kept the run, and saved nothing

**Found by** two independent tests of the core.

**How it showed** Once, saving paused for 48 s. That did not repeat with one such fault, at any of ten places. It does if an agent also cannot
reach the root: 604 of 700 steps then waited, and the run never ended.

**Cause** Each task jammed the link to the aggregator that got it, so its tiles moved to the next. The root could not do the work itself, but
always heard most of the others, and its small packets kept its lease.

**Fix** Once moves have undone six blocks in a row, the root gives way to any candidate. On the real programs saving then resumed after 14 to
48 s. It costs one needless failover where the root was not at fault.

**Test** `Failover.ReplacesARootThatCanNeitherHandOutItsWorkNorDoIt`, in which 6 seeds of 10 fail before the fix.
