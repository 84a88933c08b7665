# The command that `run` printed refused, because the tracer had written its `--out` meanwhile

**Found by** a job of 32,768 ranks whose long-lived stores were full.

**How it showed** `run` returned after 57 s and printed a `close --rows`. The tracer went on in the background and wrote the trace. The
command then said that the file exists, and the run stayed open on the stores.

**Cause** `run` cannot know whether the job's end will kill the tracer, so both name one file.

**Fix** If `--out` is a trace with the identity of the rows, `close --rows` leaves it, says so, and takes the next free name.

**Test** `test_an_earlier_trace_of_the_run_at_out_stays_and_does_not_stop_the_command` in `tests/test_golden_store.py`.
