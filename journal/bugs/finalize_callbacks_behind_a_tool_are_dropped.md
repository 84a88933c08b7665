# Behind another profiling tool, work in `MPI_Finalize`'s callbacks is missing

**Found by** Reading [an earlier fix](work_in_finalize_callbacks_is_dropped.md).

**How it shows** A callback writes for 1 s, and the trace has 0.02 s of work and no gap.

**Cause** The tool's report comes between the call and the callbacks. To leave it out, the recording finishes at the call.

**Fix** A second attribute, set at the call, tells where the callbacks begin. The tool's report before them is [undecided](../undecided-time.md), since the tool both writes and waits there. A recording cannot leave a
stretch out, so that makes a last step. To spare other programs that step, the library notes whether the program has given `MPI_COMM_SELF` an attribute at all.

**Test** `tests/bugs/ends/finalize_callbacks_behind_a_tool_are_dropped.py`, and `test_a_tools_report_makes_no_steps` for the other side.
