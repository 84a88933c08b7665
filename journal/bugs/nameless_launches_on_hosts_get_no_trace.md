# Nameless launches that overlapped on several hosts got no trace, though their commands differed

**Found by** A reading of the first round of fixes.

**How it showed** Two launches by a remote shell, a second apart and with different arguments, were both refused.

**Cause** [Parents](nameless_launches_get_no_trace.md) tell launches apart only on one host.

**Fix** Processes without a launch name also leave a digest of their arguments, working folder and
`MASTER_PORT`. Two whole launches are apart if each has one digest, and those differ.

Those with [one digest](same_nameless_launches_on_hosts_are_refused.md) are still refused, as are launches whose ranks
reach some host in the opposite order.

**Test** `nameless_launches_on_hosts_get_no_trace.py`, which failed before.
