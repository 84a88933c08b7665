# With one rank of three recording and no steps, `run` took 29 s and said that rows were to come

**Found by** a test of the launcher.

**How it showed** The trace was right, but `run` kept rows and printed a command to complete it.

**Cause** The root waited 10 s for the silent ranks, turned to ticks, and waited again. `run` gave up on it in between.

**Fix** If all ranks that are heard have ended without a step, the change comes during the first wait. It now takes 12 s, as it
does with steps.

**Test** `ticks/lone_rank_without_steps`, which fails before the fix.
