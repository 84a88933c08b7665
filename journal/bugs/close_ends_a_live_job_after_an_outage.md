# `close` ends a live job just after an outage of the stores

**Found by** an independent test of the operator's tools, by a model.

**How it showed** The stores were stopped for 12 s under six jobs. As soon as `runs` succeeded again it called them
`unfinished`, and `close` ended five. Hand-started roles then exit with 0, and later steps are not saved. A job of
`laggard run` still wrote all its steps to a file, but the stores kept 32 of 4,000. The root took 0.6 s to come back.

**Cause** Stores keep leases in memory and give a returning root no time, while that asks only once a second by then
(src/store/quorum.cc, src/net/link.cc). `TakenLog` campaigns at once, and wins.

**Fix** `close` leaves the run's own aggregators the first 3 s, and refuses if one leads by then. That makes it 3 s
slower on an open run. A job's own cluster file is exempt, since `run` must finish in time and knows that its
aggregators have gone. A grace in the stores was not built: it would delay every job's return too. `runs` still says
`unfinished` for that second, and nothing can tell a dead job from one that stays cut off.

**Test** `tests/bugs/stores/close_ends_a_live_job_after_an_outage.py`.
