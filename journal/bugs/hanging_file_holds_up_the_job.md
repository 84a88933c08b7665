# A file or name server that did not answer kept a batch job from starting

**Found by** A search for the kind of `unreadable_cluster_file_stops_the_job`.

**How it showed** With a pipe for a cluster file, the command never started, and `run` ignored SIGTERM.

**Cause** `run` read, checked and made its files before the start, with no limit.

**Fix** That happens on a thread. A batch job [waits 1 s for it](slow_tracer_holds_up_the_command.md). Elsewhere `run`
waits, and a signal ends it.

**Test** `test_a_file_that_never_answers_holds_up_neither_a_batch_job_nor_a_signal`.
