# In widened windows, a region that runs every few steps was listed as a stall

**Found by** The oracle.

**How it showed** In about two runs of 1,000, `stragglers` listed up to dozens of ranks that had taken their usual time.

**Cause** Such a region falls more often into one window than into the next, and a step in which it ran was compared with the means of those around
it.

**Fix** If the region pauses, a spell must rise by a fifth more than the exact sum of the unlisted ranks does. Asking that of every region lost true
stalls that hit many ranks at once, in some runs all.

**Test** Seeds 9500070 and 9400348 in `tests/test_oracle.py`. Two other kinds of false stall, from load that comes and goes in widened windows, are
`OPEN` there.
