# Sealed rank without ticks ends elsewhere

**Found by** an independent test of salvage, by a model.

**How it showed** In a run of ticks, a rank that keeps to steps ends in one tick by its ring and in another by its segment.

**Cause** A segment dated the end of a rank without ticks on the run's clock, and counted ticks by that time. Its ring did not.

**Fix** Both count rows in one function, which now counts no ticks for such a rank.

**Test** `salvage/sealed_rank_without_ticks_ends_elsewhere`.
