# Quick launches that ended in a long outage could get no trace

**Found by.** A search for why `five_hundred_launches_in_1024_descriptors.py` once had 494 whole traces. That run's output was not kept,
so it is likely but not proven that this was the same bug. It needs only that the last launches wait long for their roles.

**How it showed.** A script starts 80 quick launches, and all aggregators are paused. For the last few, `run`
said "could not write the trace: nothing that was saved of run ... can be read", and printed a `close` command. Their rows
were kept. With a pause of 38 s it showed in few runs, and in none of seven on busy cores, where the command itself ended later. With 75 s it showed in three of three.

**Cause.** A launch that has waited too long for ports gets no roles, and its trace is made of the rows that its hosts keep. The coordinator wrote it
one second later, unless a host had objected. A host that had yet to learn of that launch could not object, so silence was taken for proof.

**Fix.** The coordinator knows which hosts have a launch's rings, and which have kept them. It waits for those that it hears, for up to 15 s.

**Test.** `tests/bugs/launch/launches_in_a_long_outage_get_no_trace.py`, which then passed three of three.
