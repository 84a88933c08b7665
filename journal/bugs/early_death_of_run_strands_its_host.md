# If all `run` processes died just as tracing began, the host stayed for 30 minutes

**Found by** `test_the_trace_goes_on_when_the_command_is_killed`, which failed once on a busy machine. With 24 copies on four cores, 24 runs of 172 did.

**How it showed** The trace was right, but the two `laggard host` processes and the rings stayed. A later launch would have had no roles.

**Cause** The host starts a successor from the coordinator's notes. It opened those on its first tick after a welcome, by when a starved one had
started the roles, and the notes could have gone.

**Fix** The host's command line names the coordinator's process, and it opens the notes before its first hello.

**Test** `test_a_host_starts_a_coordinator_though_the_first_never_answered_it`, which fails before the fix.
