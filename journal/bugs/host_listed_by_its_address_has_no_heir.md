# A host that is listed by its address has no heir

**Found by** an independent test of the core, by a model.

**How it showed** Three hosts had a rank, an aggregator and an agent with the manual's command, and the cluster file
had their IP addresses. The root's host was lost after 50 steps, and none was saved, 5 times of 5. With host names that
equal the addresses, 47 to 50 were.

**Cause** `Agent::choose_spares` (`src/agent/spare_streams.cc`) compares the name of its host with the text of the
address. An IP address or a full name never matches, so no second copy goes to the heir, and nothing warns of it.

**Fix** An agent also takes an aggregator for its own host's if their link has the same address at both ends, or leads to loopback. That needs no name service.
Aggregators are still compared with each other by their addresses' text, so the cluster file must call one host by one name.

**Test** `tests/bugs/failover/host_listed_by_its_address_has_no_heir.py`.
