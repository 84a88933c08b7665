# Sixteen ranks with identical times had ten "overloaded" ones

**Found by** An independent test of the answers.

**How it showed** "Ranks 0-9 took 5.5% longer than the others throughout", beside an imbalance of 0 ns.

**Cause** The ten listed ranks are exact, and the others were decoded a little low.

**Fix** A claim's peers have at least what the exact mean and maximum leave them, so no claim passes the exact imbalance.

**Test** `tests/bugs/report/identical_ranks_blamed.py`.
