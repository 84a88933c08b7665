# In widened windows, a region that runs every few steps was listed as a stall

**Found by** The oracle.

**How it showed** In about two runs of 1,000, `stragglers` listed up to dozens of ranks that had taken their usual time.

**Cause** Such a region falls more often into one window than into the next, and a step in which it ran was compared with the means of those around
it.

**Fix** [Summed windows are judged as single steps](../load-goes-on-elsewhere.md), whose exact sums say in which of them a region ran. That replaced a rule for regions that pause.

**Test** Seeds 9500070 and 9400348 in `tests/test_oracle.py`. Seeds 9500330 and 9500487 are two other kinds of false stall there.
