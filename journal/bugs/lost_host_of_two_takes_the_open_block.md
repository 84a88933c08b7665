# In a job of two hosts, losing the one with two stores takes the whole open block

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 0 of 50 steps were saved, though an aggregator on the other host had their rows.

**Cause** With one store nothing can be saved, so the run is abandoned. That stops the aggregators, and the trace is
made of the hosts' rings alone.

**Still open** An aggregator would have to write the rows that it holds to disk, in a form that salvage reads. That was
not tried.

**Test** `launch/lost_host_of_two_takes_the_open_block`, which is expected to fail.
