# A script's death ended the trace of ranks that went on after SIGTERM

**Found by** An independent test of the launcher under Slurm, by a model.

**How it showed** 66 of 120 steps were saved, and the rest were no gap.

**Cause** The shell died of the signal, which was taken for the application's end.

**Fix** A launch whose ranks are heard to run keeps its 15 s after SIGTERM. Without a signal it gets 1.5 s, in which
word of one may come.

**Test** `signals/script_ends_the_trace_of_ranks_that_go_on`.
