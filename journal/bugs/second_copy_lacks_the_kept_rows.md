# The "second copy" of a trace that was completed from kept rows lacks those steps

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** A job's three stores were paused after 16 of 80 steps. `run` completed the trace from the kept rows,
deleted those, and said "a second copy and the logs stay in WORK". `close` on that folder gave 16 steps with no warning,
5 times of 5. The other 64 are in one file alone.

**Cause** `TraceWriter::write` discards the kept rows once the file is verified, and `CoordinatorProcess::shrink_folder`
speaks of a second copy whether or not any store has the run's end.

**Fix** A trace whose end no store has is copied to `WORK/copy.lag` before the kept rows go, unless `WORK` is about to be removed.

**Test** `launch/second_copy_lacks_the_kept_rows`.
