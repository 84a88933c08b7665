# A restarted coordinator forgot a host that had never joined

**Found by** A reading of the launcher's code, by a model.

**How it showed** That host got no tracer, and its launch no trace.

**Cause** The new coordinator's launcher left a waiting supervisor on each other host. Those were counted like a host
that is listed twice, so none seemed to be missing.

**Fix** Each run of a launcher has a number, and a supervisor counts only those that wait with its own.

**Test** `launch/new_coordinator_forgets_an_absent_host`.
