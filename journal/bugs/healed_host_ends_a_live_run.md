# Without a coordinator, a host that had been cut off ended a live run

**Found by** a fresh seed of the simulation.

**How it showed** The trace had 71 of 86 steps.

**Cause** Hosts end a run in which none that they hear has run for 30 s. Those passed during the cut, and the first host to be heard again had only
ranks that had finished early.

**Fix** A host that has not heard two of the stores' hosts gives the others 8 s to reconnect, once it does. Such a run can end that much later.

**Test** `JobEnd.WaitsForTheLastHostOfAHealedCut`.
