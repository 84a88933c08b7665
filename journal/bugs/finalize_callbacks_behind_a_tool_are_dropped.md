# Behind another profiling tool, work in `MPI_Finalize`'s callbacks is missing

**Found by** Reading [an earlier fix](work_in_finalize_callbacks_is_dropped.md).

**How it shows** A callback writes for 1 s, and the trace has 0.02 s of work and no gap.

**Cause** The tool's report comes between the call and the callbacks. To leave it out, the recording finishes at the call.

**Fix** It is open, and nothing was built. A second attribute, set at the call, would tell where the callbacks begin. But a recording cannot leave a stretch out, so every user of such a tool would get its report as a last step of the run.

**Test** `tests/bugs/ends/finalize_callbacks_behind_a_tool_are_dropped.py`, which is expected to fail.
