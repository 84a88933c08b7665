# A finding cites the line of a balanced function of the same name

**Found by.** An independent test of the clients.

**How it showed.** `advance(Ice&)` was slow on one rank, and the report sent the user to `advance(Ocean&)`.

**Cause.** Functions of one short name are one region, which got the hottest line of any of them.

**Fix.** The agent counts samples by where their function begins. Once a second function has 5% of the first's, the
region's source is `several functions`, on whichever host. They stay one region: a name that depended on what each
host had seen would differ between hosts.

**Test.** `tests/bugs/function_names/overloads_blame_the_wrong_line.py`, which fails without the fix.
