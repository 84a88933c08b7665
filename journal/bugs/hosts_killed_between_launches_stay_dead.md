# Hosts killed between launches stay dead

**Found by** An independent test of `laggard run`, by a model.

**How it showed** If the tracer's step is killed between two launches of a script, it is never started again, and every
later launch has no trace. `run` and its coordinator are alive, and end with a good first trace and no word of the
others. Only rank 0 says that its launch "may go untraced".

**Cause** A dead host was started again only for a launch that the coordinator knew, and dead hosts tell of none.

**Fix** Between launches the coordinator calls the roll, and starts any host again that it misses. See [silent
hosts](../silent-hosts.md).

**Test** `launch/hosts_killed_between_launches_stay_dead`, which fails without the fix.
