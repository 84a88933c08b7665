# `exit(0)` in a signal handler just after a pause made a gap

**Found by** CI, where `exit_0_in_signal_handler_makes_gap.py` failed once.

**How it showed** Three ticks were a `ring_full` gap, in one run of 20. Another 122 runs on a crowded core did not show
it, nor did 68 with a pause before or within the finish. With a pause of 60 ms, and the signal 3 to 28 µs after it, 31
runs had 25 gaps. We believe that CI's machine was paused as the timer ran out.

**Cause** The first call after a long stay books it, and then publishes it as the piece's still part, which can be cut
among ticks. A finish between the two published that time as busy. A piece that is busy for 40 ms past a tick's end
spoils its ticks.

**Fix** The finish first publishes the tick that the interrupted call owed. The same 30 s of runs then had no gap in 36.

**Test** `AFinishAmidTheCallThatEndsALongStayKeepsItsTicks`, which fails without the fix. The script is unchanged.
