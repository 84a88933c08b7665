# In a job of two hosts, losing the one with two stores took the whole open block

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 0 of 50 steps were saved, though an aggregator on the other host had their rows.

**Cause** With one store nothing can be saved, so the run is abandoned. That stops the aggregators, and the trace was
made of the hosts' rings alone.

**Fix** Where two of a job's own stores share another host, an aggregator writes the unsettled rows of silent ranks to
`WORK/heard` as a segment, and removes that once they are settled or heard again. A step becomes a piece without a
clock, and a tick a piece that fits no shorter ticks. The ranks count as still running, so the trace is not called
whole, and the host's own rows win if they come. The script now gets 46 of 50 steps. A job without a fault writes nothing.

| Other option | Why not |
|---|---|
| Put the two stores on the other host | The loss of that one then takes as much |
| Start the lost stores again from their folders | A host that is only cut off would go on with a second log |
| Save a block, or copy the rings to disk, on every beat | Every job of two hosts would pay for it in time and size |
| Write them when the run is abandoned | It needs a handshake, and fails if the job is killed first |

**Later** That file left out the ticks of a standby, and the window that leads from ticks back to steps. Now [no copy is dropped](../no-copy-is-dropped.md): every holder seals rows of any schedule,
and `WORK/heard` gets what the stores do not take. The aggregator must still live for 5 s after the loss, since silence is the only sign of it. If it does not, the trace is marked as lacking rows.

**Test** `launch/lost_host_of_two_takes_the_open_block`, `launch/lost_host_of_two_takes_the_open_ticks`, `HeardSegment` and `SealedCopies`.
