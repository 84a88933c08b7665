# Saving can take over 5 s to resume where links open slowly or cores are starved

**Found by** the fault suite, and runs on many machines.

**How it showed** 7.0 s with three roles paused on 1,000 machines, 5.3 s over 100 Mbit/s under load, and 5.1 to 7.6 s on starved
cores. With 14 times more processes than cores, saving fell behind for good.

**Cause** A moved tile's agents must open a link and send its rows again, and timeouts grow with the load on purpose.

**Still open** Elections are now quick on such links ([many hosts](many_hosts.md)), and agents hear of a failover from aggregators
that they already know. Neither shortens a link that takes 7 s to open, or gives a starved tracer time. No data is lost while the
rings last. `storm_with_short_blocks` passed on five cores at a load of over 100.

**Test** `Failover.MovesFewNodesThoughANewRootsLinksTakeTenSecondsToOpen`, `many_hosts`.
