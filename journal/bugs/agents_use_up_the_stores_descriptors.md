# Agents that have sealed rows can use up the stores' descriptors

**Found by** an independent test of the operator's tools, by a model.

**How it showed** A job of 70 hosts ended while its aggregator was down, beside stores with a hard limit of 64 files.
All three stores became `unreachable`, the restarted aggregator saved nothing, and no saved step could be read. One
store's log also called a sound record damaged. It was not tried with a usual limit and as many hosts.

**Cause** Sealing (src/agent/sealing.cc) closes no link, and `accept_next` in src/net/event_loop.cc neither drops idle
links nor keeps descriptors for files.

**Fix** An agent hangs up on the stores 5 s after it last sent a segment, once all are handed over. A store keeps 32
descriptors from its callers. While more callers wait, it closes the links that have been idle longest, and for at least
1 s. Hanging up alone would not do: earlier agents never do it, and three full stores may each have accepted other
agents, so that none gets two answers. A root whose link is closed dials again and renews its lease.

**Test** `tests/bugs/stores/agents_use_up_the_stores_descriptors.py`.
