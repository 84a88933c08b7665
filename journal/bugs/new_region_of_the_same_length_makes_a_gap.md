# A region that was first named in mid-run could make sound steps a gap

**Found by** an independent test of the core.

**How it showed** With no fault, up to 15 s of steps were a gap that blamed a damaged ring.

**Cause** An agent sent a table again only if its size had changed. A region lost its one parent just as a name of that length
was added.

**Fix** Agent and leaf compare a digest of the table.

**Test** `ticks/new_region_of_the_same_length_makes_a_gap`.
