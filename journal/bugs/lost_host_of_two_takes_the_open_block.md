# In a job of two hosts, losing the one with two stores takes the whole open block

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 0 of 50 steps were saved, though an aggregator on the other host had their rows.

**Cause** With one store nothing can be saved, so the run is abandoned. That stops the aggregators, and the trace is
made of the hosts' rings alone.

**Still open** An aggregator would have to write the rows that it holds to disk, in a form that salvage reads. That was
not built: it holds rows that are cut by one schedule, and a segment has a ring's pieces. These were weighed and not built either:

| Option | Why not |
|---|---|
| Put the two stores on the other host | The loss of that one then takes as much |
| Start the lost stores again from their folders | A host that is only cut off would go on with a second log |
| Save a block, or copy the rings to disk, on every beat | Every job of two hosts would pay for it in time and size |

**Test** `launch/lost_host_of_two_takes_the_open_block`, which is expected to fail.
