# Ranks that differed by degrees until a first rebalance got no finding

**Found by** A lead from an independent test of the answers.

**How it showed** Random loads in steps 0-99 of 600 cost 7% of the run. In 6 of 9 draws the report said "No cause is large or clear enough to name".

**Cause** No set of ranks stands apart in such a load, and differences by degrees were sought only over a whole part.

**Fix** They are also sought in the stretch whose imbalance is over three times the usual, if the same ranks are heavy all through it.

**Test** `Answers.ABadFirstPartitionIsNamedAndDated`, which fails without the fix.
