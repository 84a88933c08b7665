# Two causes at one time were joined into one false claim

**Found by** A small unmodified MPI program.

**How it showed** "Ranks 1, 4 spent 14% of the time ... in limiter", though rank 4 is slow only in `fetch_tides`.

**Cause** Spells with the very same steps were joined, whatever their ranks and regions.

**Fix** Other ranks in another region are always another cause.

**Test** `Answers.TwoSpellsAtOneTimeStayApart`, which fails without the fix.
