# Segments fill a quota that `df` does not show

**Found by** a review of the code that keeps unsaved rows, by a model.

**How it showed** By the code, segments could take all of a quota, and the log that would settle them could not grow.

**Cause** The logs' room was judged by `statvfs` alone.

**Fix** Before it takes a segment, a store allocates and removes a file as large as that and the logs' room together.
That room is what their budgets allow, or what the segments take if less. It tries for half as much again as it holds,
so the tries grow with the logarithm. No real quota was tried.

**Test** `Segment.LeavesTheLogsHalfOfAQuotaThatTheFreeBytesDoNotShow` in the simulation.
