# A job of release 1.0 could not replace a silent root on later stores

**Found by.** Known from the journal, and then shown by an independent test of the stores.

**How it showed.** Its root was paused, and saving stopped until somebody called `runs` or `status`.

**Cause.** A lease ended only after a candidate's CANVASS, and 1.0's candidates send the same LOOK as readers.

**Fix.** A store also doubts a silent leader when any client asks twice within 0.2 s. Such a client is waiting for
something. Today's readers do so while a vote for the end is in doubt, and can then have it settled sooner. To doubt
at every LOOK would wake the root for each follower and watcher, which ask every 0.25 s or less often. Cost: a reader
that has to ask twice may wake an idle root once.

**Test.** None since release 1.4, which no longer serves live jobs of 1.0.
`Log.WritersOfRelease10TakeOverFromEachOther` is back as it was, but for a field that no longer exists, and
`Log.AFollowerDoesNotWakeAnIdleLeader` guards the cost.
