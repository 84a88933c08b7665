# A signal to the processes of Laggard's executable never reached the command

**Found by** An independent test of the new handling of signals.

**How it showed** `kill -USR1 $(pidof /path/to/laggard)` did nothing.

**Cause** The witness was a fork of `run`, so it had the signal too. This came with the witness.

**Fix** It is a small program of its own, `signal-witness`, installed in `lib/laggard`.

**Test** `signal_by_pidof_is_swallowed.py`.
