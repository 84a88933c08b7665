# The aggregator that started the run's clock can restore it

**Problem.** A reading of the run's clock is as old as the message that carried it. While one role has the clock well, all others catch up. If all such roles die within the first seconds, the clock stays behind the calendar for good.
A host whose agent comes later has by then cut long ticks by its right calendar, and those become a gap, `clocks_apart`. About one rough seed in 1,000 showed it, such as 7001740.

| Option | Verdict |
|---|---|
| Excuse it in the checker, since the clocks do lie apart | Not built. The rows are sound, and would be lost |
| Any ring or root whose calendar is ahead puts the clock forward | Not built. One wrong calendar would then put a hole of seconds into every other rank's ticks, unmarked |
| The plan names the aggregator whose calendar started the clock, and only that one may read it again | Chosen |

It does so once after a restart, and only if the clock is 20 ms to 15 s behind. An agent waits 15 s for the clock to catch up. That wait had counted from its first reading, so it could be over before any tree existed. It now counts from the first doubt.

At first it did so even while all others had the clock well. An independent test, by a model, then set the calendar forward by 10 s and restarted that aggregator: a run of 20 s was saved as one of 30 s.
So the plan also says whether any ring has been told the clock, and from then on nobody restores it.

If that aggregator never returns, the gap remains. No other calendar is known to be the one that the run began with.
