# Largest region is folded away

**Found by** an independent test of limits, by a model.

**How it showed** Past 4,096 region names in a run, the regions of high ranks are folded whatever their size, even the largest of all.

**Cause** A census dropped every name after the first 4,096 in rank order, before the regions were ranked by size.

**Fix** Each node of the tree keeps the 4,096 largest.

**Test** `readers/largest_region_is_folded_away`.
