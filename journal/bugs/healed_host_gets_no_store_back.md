# Healed host gets no store back

**Found by** An independent check of a record of clients, by a model.

**How it showed** After a cut has healed in a job of three hosts, two stores stay on one host for good. A known issue.

**Cause** A store moved only if it was silent, so nothing parted two stores again.

**Fix** As for [two_stores_stay_on_one_host](two_stores_stay_on_one_host.md).

**Test** `launch/healed_host_gets_no_store_back`, which fails without the fix.
