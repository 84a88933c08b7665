# A rebooted host drops the standby

**Found by** an independent test of the core, by a model.

**How it showed** A program marked no steps. A host with an aggregator crashed after 9 s, and that aggregator was
started again 6 s later. The whole run became a gap, 5 times of 5. If it stayed away, all but the last second or two
before the crash was saved.

**Cause** `Root::update_owners` keeps tiles in place only if a silent rank has sent steps (`keeps_rows`). A standby
does not count, so the tile goes back to the empty aggregator, and the only copy is left behind.

**Fix** No tile moves back while a rank is silent and the plan has a standby, or another fallback, of unsaved time.

**Test** `tests/bugs/failover/rebooted_host_drops_the_standby.py`.
