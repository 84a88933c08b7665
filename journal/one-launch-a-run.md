# Keeping a second launch out of a trace

**Problem.** The independent fault check produced two silently wrong traces. A killed job that was
launched again under its old run name had its steps appended to the old ones. And a second launch on
another host took over some ranks after a change of root, because "the first offer wins" lived only
in a leaf's memory. A requeued job with a fixed cluster file does both without anyone's intent.

| Option | Weakness |
|---|---|
| Refuse a running ring that is shorter than the saved trace | Built first. Fails as soon as the new launch has a head start |
| Refuse a ring that was opened after the first saved step | Lets a clock decide what is true |
| Save each rank's identity, and send it to every leaf | 8 bytes a rank, in a record that a new root would have to find |
| Save one digest of all identities | Says that something is wrong, but not which rank |

We took the last, and let a clock do only the choosing. A ring's identity is the nanosecond at which
it was opened. Leaves add these up, every result carries the sum, and the ledger keeps that of the
first saved window: 9 bytes a block. The root saves no window whose sum differs, in any of a block's
passes. When two rings claim a rank, every leaf prefers the older, so after a failover the rightful
one gets its place back. A wrong clock can make a leaf choose badly, which stops saving and cannot
put a wrong value in the trace.

The first check stays, because it tells the user at once and on the right host.

`laggard run` now reserves its name on the stores ([who runs what](who-runs-what.md)), so the rest
concerns only roles that are started by hand.

**Still open.** A root that hears strangers in the place of the run's own processes waits. If the
rightful ones never return, it marks no gap at the deadline, and if it belongs to a second job of
the same name, it keeps the lease. Letting it mark gaps would let that second job write into the
first one's trace, so it would have to resign as well. Both cases cost time and no wrong value.
