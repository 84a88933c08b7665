# The live viewer kept an order by slowness that it made before its steps were saved

**Found by.** An independent test of the readers, as a lead.

**How it showed.** Over steps 0-511, the slowest rank came last for good, if the order was first asked for when 64 were saved.

**Cause.** Orders were kept under the steps asked for, not those that existed.

**Fix.** They are kept under the steps that they cover.

**Test.** `tests/bugs/viewer/order_made_before_its_steps_is_kept.py`, which fails without the fix.
