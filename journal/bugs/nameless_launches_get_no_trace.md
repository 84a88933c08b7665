# Two nameless launches of one size that overlapped got no trace

**Found by** The fault suite.

**How it showed** A shell started two ranks, and two more 0.8 s later. Both launches were refused.

**Cause** Any such pair was doubted, since only their times were known.

**Fix** Processes without a launch name leave their parent's number in the ring folder. Two launches that each lie on
one host and have one parent are told apart if the parents differ. If it is the same, both must be whole, and the pause
between them four times as long as either's start.

Launches over several hosts, or with a parent for each rank, are told apart only
[by their commands](nameless_launches_on_hosts_get_no_trace.md).

**Test** `nameless_launches_get_no_trace.py`, and `TellsNamelessLaunchesApartByTheirParents`.
