# A `laggard host` was once found alive 40 minutes after its stores had gone

**Found by** chance, on a test machine.

**How it showed** Once, and never again.

**Cause** Unknown. Four unbounded waits were mended at the time.

**Still open** No new attempt was made to repeat it.

**Test** None.
