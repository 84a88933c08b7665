# Host that fails to start is never retried

**Found by** An independent test of `laggard run`, by a model.

**How it showed** If the shared folder is away on one host for the first seconds of a job, `laggard host` exits there
and is never started again. No step of the whole run is saved, however long it goes on, and no rows are kept. `run`
advises checking the ranks' variables.

**Cause** `laggard host` gave up on the secret after 5 s, and the launcher was run again only for hosts that had had a
seat.

**Fix** It is also run again while fewer hosts have joined than were launched. See [silent hosts](../silent-hosts.md).

**Test** `launch/host_that_fails_to_start_is_never_retried`, which fails without the fix.
