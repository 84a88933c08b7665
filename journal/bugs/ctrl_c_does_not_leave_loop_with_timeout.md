# Ctrl-C did not end a loop over `laggard run -- timeout ...`

**Found by** An independent test of the new handling of signals.

**How it showed** The next case started.

**Cause** Having lent the terminal, `run` got no SIGINT itself, and exited with 130.

**Fix** It also dies of SIGINT if the command did while that had the terminal.

**Test** `ctrl_c_does_not_leave_loop_with_timeout.py`.
