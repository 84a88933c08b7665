# The only host with ranks takes its rest, or a whole stepless run

**Found by** an independent test of the core, by a model.

**How it showed** All ranks were on one host, and the aggregator and the stores on others. That host was lost after 25
s. Of a run of 64 ranks with steps, 16.8 s were saved, and of one without steps nothing, 5 times of 5. With one rank on
a second host, 24.0 and 23.1 s were.

**Cause** `Agent::has_other_hosts` asks only whether there are ranks elsewhere, not aggregators. Without any, the agent
sends neither its rows on each beat of a rest nor the ticks of the standby.

**Fix** An aggregator on another host counts too. Such a host now sends on each beat, as those of any larger job do.

**Test** `tests/bugs/ends/only_host_with_ranks_takes_its_rest.py`.
