# A root falls back for ever, and the run never ends

**Found by** the simulation, in one of 10,000 seeds with faults of segments.

**How it showed** A host was lost in ticks. Every 6 s the root went back to the shorter ticks, saved nothing, and lengthened them again. Each new plan restarted its patience.

**Cause** The schedule that had been fallen back to in vain became the fallback again. Only steps were kept from that.

**Fix** No schedule gets a second turn at one step.

**Test** `simulation.segments_seed_57009034`.
