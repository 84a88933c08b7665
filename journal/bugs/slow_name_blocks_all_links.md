# One slow name kept a process from all named hosts

**Found by** two independent tests, of the tree and of long runs.

**How it showed** When one lost store's name timed out, nothing could be read or saved (`slow_name_blocks_all_links`,
`one_slow_name_blocks_all_links`).

**Cause** Asio looks up all names on one thread, and each redial queued another slow look-up.

**Fix** Each name has at most one look-up in flight, on a thread of its own that nobody waits for. A name that has resolved is
dialled at its last address while it is looked up again. So the first dial after a host has changed its address goes to the old
one.

**Test** `failover/slow_name_blocks_all_links`, `failover/one_slow_name_blocks_all_links`; `NamesTest`.
