# `status` says that ranks hold up a healthy run

**Found by** an independent test, by a model.

**How it showed** About every second look named some ranks.

**Cause** It named all whose latest row was still on its way.

**Fix** See [slow links](../slow-links.md).

**Test** `failover/healthy_run_is_held_up`, and `tests/sim/slow_links_test.cc`.
