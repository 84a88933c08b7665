# After a restore, restarted roles blame the rings

**Found by** an independent test of the core, by a model.

**How it showed** All stores were restored from backups under a running job, whose agents and aggregators restarted too.
The windows that the backups lacked became a `ring_full` gap that named all ranks, in steps and in ticks. The rings were
nearly empty, and the true cause is `out_of_reach`.

**Cause** `Root::log_has_lost_steps` (`src/tree/root/root.cc`) goes by the plan that roles remember. Only salvage asks
the rings what they have freed, and to the tree a freed row looks like a dropped one.

**Fix** An agent tells its leaf how far each ring had been freed, if that is past the settled steps, and the leaf gives
those steps the cause `out_of_reach`. It only changes the cause of a step that lacks its row anyway. To let the ring's
word settle steps would have made one gap at once, but a ring that is cut by a stale schedule could then cost sound steps.
Segments are not asked: theirs counts dropped steps too, which gave a false cause in about one rough seed of 400.

**Test** `tests/bugs/stores/restore_with_restarted_roles_blames_the_rings.py`.
