# A killed aggregator drops the standby of a run that is over

**Found by** an independent test of the fixes to the core, by a model.

**How it showed** A program marked no steps. A host was lost after 14 s, and the other rank finished. The only
aggregator was killed and restarted 10 s later, and the whole run became a gap. Release 1.4.0 loses it too.

**Cause** With roles started by hand, `BlockClock::copies_may_go` leaves the standby in the leaves' memory until the
deadline, by default for 900 s after all other ranks have ended without a step. So a job script that kills its roles
loses it too.

**Fix** Once all ranks that are heard have ended without a further step, no steps are at stake, so the standby is saved at once however the roles were started.

**Test** `tests/bugs/failover/killed_aggregator_drops_the_standby.py`.
