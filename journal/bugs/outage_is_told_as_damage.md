# Stores that fell silent during an analysis were told as damage

**Found by.** An independent test of the readers, by reading.

**How it showed.** `report` and `stragglers` answered for the blocks that they had read, and called the others unreadable. `diff` did the same. The viewer kept such an answer.

**Cause.** Only the first pass of the report told an outage from damage. All other reads went through a helper that took any error for damage.

**Fix.** That helper throws an outage on. The viewer's pictures still show what is at hand, since they are made anew, and an order made in an outage is not kept.
At first the viewer's report still covered what it had kept while it knew that the stores were gone, [which was wrong](viewer_keeps_an_outage_as_damage.md).

**Test.** `Outage.*` in `src/analysis/report/outage_test.cc` lets each read in turn be the first to fail. All three fail without the fix.
