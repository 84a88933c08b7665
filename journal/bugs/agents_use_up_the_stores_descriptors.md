# Agents that have sealed rows can use up the stores' descriptors

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job of 70 hosts ended while its aggregator was down, beside stores with a hard limit of 64 files.
All three stores became `unreachable`, the restarted aggregator saved nothing, and no saved step could be read. One
store's log also called a sound record damaged. It was not tried with a usual limit and as many hosts.

**Cause** Sealing (src/agent/sealing.cc) closes no link, and `accept_next` in src/net/event_loop.cc neither drops idle
links nor keeps descriptors for files.

**Fix** It is not mended yet.

**Test** `tests/bugs/stores/agents_use_up_the_stores_descriptors.py`, which is expected to fail.
