# Kept rows of a late starting host are left out

**Found by** An independent test of `laggard run`, by a model.

**How it showed** A host that the tracer cannot reach has kept all its rows beside the trace, but neither `run` nor the
`close` that it prints takes them, if its ranks began to record over 10 s apart from the first host's. Both traces have
only gaps.

**Cause** Rows that a host had kept under another name were adopted only if they had begun within 10 s of the others.

**Fix** That limit is dropped where the launcher's name for a launch does not repeat. Under a name that may, it suffices
that one host's first process began in the life of the other's.

**Test** `launch/kept_rows_of_a_late_starting_host_are_left_out`, which fails without the fix.
