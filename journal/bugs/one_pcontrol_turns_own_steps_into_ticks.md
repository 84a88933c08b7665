# One `MPI_Pcontrol(1)` turned a program's last steps into ticks

**Found by** An independent test of the libraries.

**How it showed** Of 100 steps, those of the last block were ticks.

**Cause** A single mark is taken for a switch, and the run then has no steps. That overlooked the program's own.

**Fix** It turns to the clock only if the program ends no steps itself.

**Test** `one_pcontrol_turns_own_steps_into_ticks.py`, which failed before.
