# One flipped bit in the first block takes the hosts from the whole trace

**Found by.** An independent test of values, from input to reader. A test of the stores found it too.

**How it showed.** After one bad byte in the first block's manifest, no reader knew any host, and `report` no longer
named the slow one.

**Cause.** The placement was stored once. So was each change of groups, until the header's next copy.

**Fix.** The next block repeats both, and so does each block with a copy of the header. Copying only with the header
was not enough, since a short run may never double its length. A copy is put off while it would take over an eighth of
its block's room, so that it never turns a block into a gap. It costs about a dozen copies of the placement in twelve
hours. Traces of earlier releases have no copy: their hosts stay unknown, and readers show none.

**Test.** `tests/bugs/readers/damaged_first_block_loses_all_hosts.py`,
`tests/bugs/readers/damaged_first_block_loses_hosts.py`.
