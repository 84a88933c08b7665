# A returning host with a hung rank hands nothing over

**Found by** an independent test of the fixes to the segments, by a model.

**How it showed** A run ended with a `missing` gap because a host's agent was away. That agent was started again while its rank still hung. It exited with 0, and `close --out` wrote 64 to 66 of
100 steps, 5 times of 5, also after the rank was killed and another agent had run. With the rank killed first, it wrote all. Release 1.4.0 loses them too.

**Cause** `Sealing::keep_given_up_rows` leaves out running ranks. The agent then seems to free their rows as settled: the next agent's segment had 587 bytes, and the other rank's 4,179.

**Fix** Once the run has ended, an agent seals its running ranks too. It frees nothing of their rings for steps that were
given up, since a later agent can add their ends. A gap after which no window was saved gives way to such rows.

**Test** `tests/bugs/salvage/returning_host_with_a_hung_rank_hands_nothing_over.py`.
