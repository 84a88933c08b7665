# A host that is lost with no unsaved row is unknown to `close`

**Found by** `silent_host_leaves_finished_ranks_hung`, when its host happened to go just after a block was saved.

**How it showed** `close --gone` said that the run knows of no such host. `--gone-ranks` has nothing that says how far the host got, so it gives up every step.

**Cause** Such a host left no heard segment, and while saving waits no record notes its silence. Only its leaf knew its name and last word.

**Fix** Every holder [seals the last word](../lost-hosts.md#the-last-word), with or without rows.

**Test** `ends/host_lost_with_no_unsaved_row_is_unknown_to_close` and `GoneHost.IsKnownToNewLeavesThoughItLeftNoUnsavedRow`.
