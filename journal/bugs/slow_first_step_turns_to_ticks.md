# Slow first step turns to ticks

**Found by** an independent test of ticks, by a model.

**How it showed** A rank that is slow in its first step costs the run most of its steps, and the slow step is priced at nothing.

**Cause** A rank that had ended no step was taken for a server, before anyone asked whether one slow step explains the lead.

**Fix** A rank of the same program that has spent most of its life in one stay in a work region counts as slow, for up to two minutes. One that waits, or makes calls all the time, still counts as a server: nothing tells them apart.

**Test** `ticks/slow_first_step_turns_to_ticks`.
