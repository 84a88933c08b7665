# A host that is lost with no unsaved row is unknown to `close`

**Found by** `silent_host_leaves_finished_ranks_hung`, when its host happened to go just after a block was saved.

**How it showed** `close --gone` said that the run knows of no such host. `--gone-ranks` has nothing that says how far the host got, so it gives up every step.

**Cause** Such a host leaves no heard segment, and while saving waits no record notes its silence. Only its leaf knew its name and last word.

**Open.** The root should save a record of no steps once a host has been silent for some seconds. That would also let a boot prove [its end](../lost-hosts.md) after a leaf has moved.
