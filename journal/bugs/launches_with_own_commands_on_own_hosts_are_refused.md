# Launches with own commands on own hosts are refused

**Found by** An independent test of `laggard run`, by a model.

**How it showed** Two nameless launches side by side are both refused and get no trace, although each has a command of
its own, and lies on a host of its own under one parent.

**Cause** The coordinator joined two half-filled ring folders, though both held rank 0, and later found more rings than
ranks.

**Fix** Folders that share their lowest or highest rank are never joined. See [namesakes](../launches-of-one-name.md).

**Test** `launch/launches_with_own_commands_on_own_hosts_are_refused`, which fails without the fix.
