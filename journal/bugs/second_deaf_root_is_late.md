# A deaf root that ended its rest by itself still held up saving for 6 s

**Found by** an independent test of the fixes to the tree.

**How it showed** With two aggregators on each of two hosts, about one failure in three took 4.7 to 6.2 s.

**Cause** A deaf root may end its rest by itself, later than the others did. They took its heartbeat for a sound but late one, so
it put off their campaigns and stretched their timeout by a second. That second was paid again for the other aggregator on the
root's host.

**Fix** A heartbeat whose rest ends later than the receiver knows has missed that word, as one that still rests has. Two earlier
guesses did not mend it, and stay since each saves time of its own: a root that hears only its own host says so, and a new root
does not stretch its first wait for the old one's neighbours. Logging each delay found the cause. The slowest of 24 failures then
took 2.7 s.

**Test** `failover/second_deaf_root_is_late`, which showed the bug in most runs but not in all;
`Liveness.WaitsNoLongerUnderLoadForOneThatSharedTheOldRootsHost`.
