# `exit(0)` in a signal handler now and then made a gap that blamed a stray write

**Found by** An independent test of the libraries.

**How it showed** About one rank in 100 lost its last ticks.

**Cause** The finish came between two stores of an interrupted call, so the piece's sums disagreed. In the middle of
publishing it could also count time twice.

**Fix** The finish first completes the interrupted call. A booking writes in a fixed order, so what is missing can be
told from a stray write. Publishing notes how far it has come, which costs seven stores for each piece.

**Test** `exit_0_in_signal_handler_makes_gap.py`. `AFinishInTheMiddleOfAnyCallLosesNothing` single-steps three calls and
interrupts them at 64 places. It also passed when it tried nearly every instruction, which takes over a minute.

The script later failed once in CI, for [another cause](finish_after_a_pause_makes_gap.md).
