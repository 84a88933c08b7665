# Saving paused for over 5 s when the root's host went deaf in a rest

**Found by** the check of rests, and an independent test.

**How it showed** 5.1 to 7.3 s, in about one try of three.

**Cause** A deaf root still sends. Its heartbeats put off the others' campaigns, and its questions renewed its lease, until it had
found out by itself.

**Fix** A root that only checks on its stores no longer renews its lease. A heartbeat puts off no campaign if its root has heard
nobody since the last one, or has missed the end of the rest. A root that can hear still answers the stores' doubts, so such a
campaign cannot harm it.

**Test** `failover/deaf_root_in_a_rest`; `Rest.LetsNoDeafRootHoldUpABlockForFourSeconds`, at 40 phases of the long beat.
