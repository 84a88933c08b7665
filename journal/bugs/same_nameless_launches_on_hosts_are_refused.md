# Two nameless launches of one command that overlap on several hosts are refused

**Found by** A reading of the first round of fixes.

**How it showed** A script started two ranks by a remote shell, and a second later the same again. Neither launch got a
trace, and `run` said why.

**Cause** Each rank has a parent of its own, and all have [one digest](nameless_launches_on_hosts_get_no_trace.md).

**Still open** A rank that comes late to one launch and a rank that comes early to the other look just like ranks in
order. Parting them by the pause between their starts, as on one host, [was tried](../../experiments/launches-and-signals).
The script passed. But when the launches reached the second host in the opposite order, each trace had one rank of each,
unmarked. `MASTER_PORT` now counts in the digest, which parts PyTorch's launches. Others need `LAGGARD_LAUNCH_NAME`.

**Test** `same_nameless_launches_on_hosts_are_refused.py`, which
checks that they are refused, with the advice to name them.
