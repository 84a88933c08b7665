# `diff` gave regions' differences of several times the total's, without a word

**Found by** An independent test of the clients.

**How it showed** With a GPU's times added, they came to -16 s for a total of -3.4 s.

**Cause** The regions overlap, and each figure is true by itself.

**Fix** A note says so.

**Test** `Diff.SaysWhenRegionsHoldMoreThanTheClock`.
