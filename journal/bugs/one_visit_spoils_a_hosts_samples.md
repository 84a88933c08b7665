# One ill-timed look could cost a host its functions, or crash its agent

**Found by** `launch/agent_keeps_soft_file_limit`, with 128 ranks on three cores. Now and then all time stayed in `main`, or the agent died of SIGSEGV.

**Cause** A visit can be in its meter before the log shows its end. It is then credited to the time between two readings of one moment. Where that came to
-1 ns, the rate of samples was 0/0. The NaN went into the host's pool for good, and into a split with no shares, which the translator read past.

Shares that were all sleep, and added up to a hair less than 1, could also all be scaled to nothing.

**Fix** No such span is negative. Sleep is shortened only if another share can take the rest, and a split is never empty.

The script was wrong too. So many ranks on so few cores get only a handful of samples, and the trace says so, but the script needed a function's name.
It now counts the agent's samplers, and still fails with release 1.2.

**Test** `WorkProfile.AVisitThatTheLogHasYetToShowSpoilsNoPool`, `StretchTest.AProcessThatNeverSleptKeepsItsTimeWhereOthersOnlySlept`.
