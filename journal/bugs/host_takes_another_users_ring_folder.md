# `laggard host` took a ring folder that another user had made

**Found by.** A look at every name that the tracer makes in a shared folder, as a second user.

**How it showed.** The supervisor wrote its notes into that folder, would have believed any that lay there, and in the
end removed it.

**Cause.** The folder's name is on command lines before each host has made it. Recorders checked its owner, and the
supervisor did not.

**Fix.** The supervisor refuses it too, and `run` says why that host is not traced. The other names hold: kept rows
and the spare folder check their owner, traces and temporary files are made exclusively, and a false mark of an
encoder's crash only makes an aggregator rehearse its tasks.

**Test.** `tests/bugs/launch/host_takes_another_users_ring_folder.py`, which failed before.
