# The report read the time of a step that lies in a gap

**Found by** Random traces of odd shapes, under the sanitizers.

**How it showed** 6 of 20,000 read out of bounds, such as with advice on a selection that ends in a gap. In two more, dealing work out saved
more than the imbalance cost.

**Cause** Sentences took the time of the first or last step of a range, saved or not. And a saving that the wall time had cut down to its
dealt-out figure was worded as that, without its limit.

**Fix** Sentences take the nearest saved step. Such a saving gets the limit of moved work.

**Test** `OddTraces`, whose usual seeds now include those.
