# A suspended job that was closed lost its later steps in silence

**Found by** an independent test of the stores and the operator's tools.

**How it showed** After the job resumed, `run` reported a trace without gaps that had a tenth of its steps.

**Cause** Any end under the run's name was taken for the run's own, so the rings were deleted.

**Fix** The watchers now read the first and last records before they call a run ended. If the end is that of `close` or
of another run, `run` says so, rows wait in the rings, and the file is completed from them. The stores' copy stays
closed. This costs one more round trip at each run's end.

**Test** `tests/bugs/stores/closed_job_goes_on_untraced_in_silence.py`.
