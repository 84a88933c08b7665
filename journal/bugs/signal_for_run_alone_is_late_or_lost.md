# A signal for `run` alone comes 0.1 s late, and SIGKILL or SIGSTOP not at all

**Found by** A reading of the first round of fixes.

**How it showed** SIGUSR1 reached the command after 0.101 s. It was neither stopped nor killed with `run`.

**Cause** A signal does not say whom else it was sent to. A batch system signals a job's processes one by one, so `run`
waits that long for its witness to have the signal too. The other two cannot be caught.

**Still open** Passing signals on at once, and tying the command's life to `run`'s, [was tried](../../experiments/launches-and-signals).
The delay fell to 1 ms, and SIGKILL arrived. But a signal that reached the other processes 5 ms after `run` came twice,
which makes mpirun abort without its checkpoint. And the job died with `run`, which it is promised to survive. Only
`run`'s parent hears of a SIGSTOP.

**Test** `signal_for_run_alone_is_late_or_lost.py`, which is expected to fail.
