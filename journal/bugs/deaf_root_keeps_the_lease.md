# A root that reached only the stores held the run for good

**Found by** an independent test of the agents, aggregators and the election.

**How it showed** Its standby was down when it first stepped down, and could never take over afterwards.

**Cause** A root that had stepped down in vain never did so again.

**Fix** A store's doubt says whether a candidate is behind it. An isolated root then steps down again, after 10 s and twice as
long each time. To do so on a timer alone was rejected: each new term starts the deadline anew, so a lone root would never mark a
gap. Stores of earlier releases do not say it.

**Test** `failover/deaf_root_keeps_the_lease`.
