# Damage to the first two blocks made the whole trace unreadable

**Found by** A test that was written for [the copies of the placement](damaged_first_block_loses_all_hosts.md), whose
fix had caused it. No release has it.

**How it showed** Every reader said that the list of hosts is invalid, and read nothing.

**Cause** A joined census always has a placement, if only an empty one. So each block that was to have no copy stored a
list of no ranks, which a reader took once the true ones were lost.

**Fix** A block stores a placement only if that has hosts.

**Test** `empty_placement_spoils_later_blocks.py`, which failed before, and
`BlockJob.CopiesThePlacementOnlyWhenItKnowsEveryHost`.
