# Losing a tenth of 10,000 hosts did not finish in the simulation

**Found by** the simulation.

**How it showed** It took 7 GB and did not end.

**Cause** Each move sent the whole assignment to every host.

**Fix** A move goes [only to the hosts that it concerns](../crews.md). With 12,288 hosts, every place is filled again 24 s after the loss.

**Test** `ManyHostsMoves.CostEachHostNoMoreInALargerJob`.
