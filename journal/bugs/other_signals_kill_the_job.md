# A warning signal other than six known ones killed `run`, and the job with it

**Found by** An independent test of `laggard run`.

**How it showed** With `--signal=B:XCPU` the job ended at once, without its checkpoint.

**Cause** `run` caught six signals, and all others kept their default action.

**Fix** `run` takes every signal from a signalfd, and passes it on with its value. It stops only when the command does.
The coordinator, the hosts and their launcher ignore the signals that they have no use for, since Slurm sends a warning
to the side step too.

**Test** `other_signals_kill_the_job.py`, and `test_every_catchable_signal_arrives_once`.
