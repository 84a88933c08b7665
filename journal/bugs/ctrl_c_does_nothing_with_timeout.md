# At a terminal, `laggard run -- timeout 1h PROGRAM` ignored Ctrl-C

**Found by** An independent test of `laggard run`.

**How it showed** The program ran on after three Ctrl-C. It was also stopped as soon as it read the terminal.

**Cause** GNU timeout makes itself a group's leader. Typed at a shell it is one already, but under `run` it left the
foreground group.

**Fix** When `run` leads its group and the command has left that, the group's signals go on to the command's group. It
also gets the terminal, unless input or output is redirected, and `run` stops and continues with it. SIGKILL and SIGSTOP
to the old group cannot be passed on.

The same test showed that Ctrl-C did not end a script that calls `run`, since a shell goes on unless its child dies of
the signal. `run` now does so, after writing the trace, if the command did.

**Test** `ctrl_c_does_nothing_with_timeout.py`, and the tests with an interactive shell in `tests/test_run_signals.py`.
