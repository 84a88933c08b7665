# A second job under a live run's name could end the run, or keep it from ending

**Found by** an independent test of the agents, aggregators and the election. The second form was known by reading.

**How it showed** A stranger that was killed made the root save the end of a live run (`killed_stranger_ends_run`). Strangers that
ran in place of a lost host kept the root from ever marking a gap (`root_hears_strangers`).

**Cause** A fresh leaf gave each rank to the first ring that it heard. The root's only test was a digest of all rings, which it
waived once any process had died, and which made it ignore all progress when it failed.

**Fix** The ledger holds the times between which the launch's rings were opened, and the plan takes them to every leaf, which
refuses all other rings. Before the first save, an agent remembers that its ring was refused. The digest is waived only for a ring
that cannot be read, and such a ring takes no rank from another host. A stranger that began in the very midst of the launch is
still caught only by the digest. It costs some 7 bytes a record and 21 a message.

**Test** `failover/killed_stranger_ends_run`, `failover/root_hears_strangers`;
`TileBufferTest.AFreshLeafBelievesNoRingFromBeforeOrAfterTheLaunch`, `ARingThatWasRefusedTakesNoFreshLeafBeforeTheFirstSave`.
