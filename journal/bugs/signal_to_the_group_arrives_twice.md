# A signal to the process group reached the command twice

**Found by** An independent test of `laggard run`.

**How it showed** After `kill %1`, mpirun took the second signal for a forced abort: 1 checkpoint in 12 tries.

**Cause** `run` passed on every signal that was not typed, though the command is in its group and had had it. A signal
does not say whom else it was sent to.

**Fix** A witness process in the same group tells `run` which signals it has had, and `run` passes on only the others
(`process/signal_relay.h`). That also covers a batch system that signals each process by itself. The witness is named
after the command, so that `pkill` hits both or neither.

Giving the command a group of its own was rejected: SIGKILL to the job's group would miss it, and a pager in the same
pipeline would lose the terminal.

It costs one sleeping process, and a signal for `run` alone comes 0.1 s late. One that is sent to each process by itself
still comes twice if the sender takes longer than that from `run` to the witness.

**Test** `signal_to_the_group_arrives_twice.py`. `tests/test_run_signals.py` sends every catchable signal to `run`, to
its group and to every process, and the terminal's signals, with and without `run`.
