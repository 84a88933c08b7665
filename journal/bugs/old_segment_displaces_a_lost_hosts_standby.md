# An old segment displaces a lost host's standby

**Found by** an independent check of a record of clients against the promises, by a model.

**How it shows** A program had stopped marking steps, and one agent was restarted by SIGTERM. Its host was lost 20 s later, and the tracer was stopped 3.5 s after that.
The trace had 15 s of 35, 5 times of 5. It has 33 s if that agent was killed instead, and so sealed nothing. Release 1.4 saves 1.6 s.

**Cause** By the logs, the stopping tracer turns to short ticks before the lost host has held the run up for long enough. The old segment serves those as far as it goes, and that block ends the standby.

**Fix** [No copy is dropped](../no-copy-is-dropped.md): of a running rank's copies, the one with the latest rows counts, in a leaf as in `close`.

**Test** `ends/old_segment_displaces_a_lost_hosts_standby`, and `HeldCopies.CountForMoreThanAnOlderSegmentOfTheirHost`.
