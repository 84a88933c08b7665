# A program's own `--app FILE` was replaced after an mpirun switch that `run` does not know

**Found by** An independent test of the fixes to `laggard run`, which had caused it.

**How it showed** The program read a changed copy of its input.

**Cause** The program was taken for the switch's value, and its arguments for mpirun's.

**Fix** An `--app` is not mpirun's if a count of processes or an executable comes before it.

**Test** `programs_app_argument_is_replaced.py`.
