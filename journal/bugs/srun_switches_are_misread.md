# After an unknown switch of `srun`, the program's own `--export` was rewritten

**Found by** An independent test of `laggard run`.

**How it showed** `srun --use-min-nodes ./model --export=png` gave the program our variables' names. `srun -ln 2
--export=NONE` got no trace.

**Cause** An unknown switch took the program for its value, and joined switches were read as one with a value.

**Fix** The list now has every switch of srun(1), and joined ones are parted.

**Test** `srun_switches_are_misread.py`, which failed before.
