# Ranks that ended before any step was saved were waited for again

**Found by** an independent test of the core.

**How it showed** A spare host was given back during the set-up, and the change to ticks then lost the whole trace. After an early death,
a failover kept the run open for 900 s (`early_death_is_waited_for`).

**Cause** The ledger listed departures only once it knew its launch, since a stranger's word must not bind the run.

**Fix** Until then it lists them as [leaving](drained_hosts_leaf_is_lost.md), with their host. A leaf drops that word for any ring that it hears.

**Test** Both scripts, which fail before the fix.
