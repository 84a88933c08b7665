# `pkill -f 'mpirun -np 2'` did not reach Open MPI's mpirun

**Found by** An independent test of the new handling of signals.

**How it showed** The ranks never got the signal.

**Cause** The witness bore the command as typed, while the real one has `-x` after its first word. So the pattern hit
the witness alone. This came with the witness.

**Fix** It bears the command as it is run.

**Test** `signal_by_mpirun_words_is_swallowed.py`.
