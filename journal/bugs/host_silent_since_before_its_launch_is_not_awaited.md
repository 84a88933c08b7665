# Host silent since before its launch is not awaited

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A batch job does not wait for a host that fell silent before it could tell of its ranks. `run` writes
a trace of gaps 30 s after the command, prints a `close`, and returns at once without naming the host. The job's end
kills that host's supervisor with its rows unkept, so the printed `close` gives no step.

**Cause** A batch job waited only for a launch's known members.

**Fix** It waits for every host that has not looked at its rings since the command's end. Such a host stays until its
rings are in a launch, and its word of the kept rows is answered. See [silent hosts](../silent-hosts.md).

**Test** `launch/host_silent_since_before_its_launch_is_not_awaited`, which fails without the fix.
