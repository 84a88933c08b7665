# A kill during an outage can lose far more than 2.6 s

**Found by.** An independent check of the promises under load, once.

**How it showed.** With rings of 32 KB for 103 regions, ticks grew to 164 s during an outage of 25 s. A rank was
killed at 40.9 s, and the trace ends at 16.3 s with a `process_died` gap.

**Cause.** By reading: an outage lengthens ticks so that the rings last, and a killed rank's tick in progress is a
gap.

**Still open.** It was not repeated, and no fix was tried.

**Test.** None yet.
