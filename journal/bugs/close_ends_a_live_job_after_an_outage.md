# `close` ends a live job just after an outage of the stores

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The stores were stopped for 12 s under six jobs. As soon as `runs` succeeded again it called them
`unfinished`, and `close` ended five. Hand-started roles then exit with 0, and later steps are not saved. A job of
`laggard run` still wrote all its steps to a file, but the stores kept 32 of 4,000. The root took 0.6 s to come back.

**Cause** Stores keep leases in memory and give a returning root no time, while that asks only once a second by then
(src/store/quorum.cc, src/net/link.cc). `TakenLog` campaigns at once, and wins.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/close_ends_a_live_job_after_an_outage.py`, which is expected to fail.
