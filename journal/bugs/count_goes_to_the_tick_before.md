# A count can go to the tick before

**Found by** reading the code.

**How it showed** In a test of the recorder, a count that was added 360 ms after the end of one of the run's ticks was saved in that tick.

**Cause** A count books no time, so its piece does not say when it came. That does no harm while the ring's ticks end with the run's. Until its agent has come, they may not, and a piece
in which the rank made no other call is then divided between two ticks, with all its counts in the first.

**Fix** A count still books no time, [which would change the MPI library's times](../counting-changes-no-time.md). But the piece notes when the last one came, and is still only from then on.
So such ticks are a `clocks_apart` gap, as they are after any other call.

**Test** `TickTest.ACountInAStillPieceNeverGoesToTheTickBefore`.
