# A slow group that the others meet only now and then, or its heavy ranks, were priced wrongly

**Found by** Programs rebuilt after the blind trials' false findings.

**How it showed** Savings were off by more than a fifth. Of the five situations that were rebuilt, the other three were already right.

**Cause** Steps in which nobody waits were played with a barrier. And dealing work out was charged in full to a group that had time to spare.

**Fix** A coupling may skip steps, and must fit better than barriers by more than decoding explains. Teams and neighbours are each sought beside the
other. What a group takes on is played.

**Test** `tests/test_hard_answers.py`.
