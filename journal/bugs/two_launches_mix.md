# Two nameless launches that each lack a rank are mixed in one trace

**Found by** The simulation.

**How it showed** One shell starts rank 0 of 2, and half a second later rank 1 of 2. They are meant as two launches, and
are saved as one.

**Cause** Nothing says that they are two.

**Still open** No fix is possible. The script is, word for word, also the way to start one launch by hand: the same
parent, program, arguments and variables. Any rule that parts these two ranks takes the trace from that launch. Parents
tell [whole launches](nameless_launches_get_no_trace.md) apart, but the ranks of one may have a parent each, as
under ssh. `LAGGARD_LAUNCH_NAME` supplies what is missing.

Only the time between the starts is left, and [that was tried](../../experiments/launches-and-signals): a rank that comes
over 0.25 s after the others opens a new launch. The script passed, and four ranks of one launch that a shell started
0.3 s apart got no trace.

**Test** `two_launches_mix.py`, which
checks that they are saved as one launch, and that names keep them apart.

**Later** No trace is renamed any more. [Each says how its ranks were joined](../origins-of-ranks.md), and which of them ran another command.
