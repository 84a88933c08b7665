# In ticks, a regular checkpoint was imbalance that grows, or still several findings

**Found by** An independent test of the clients, and repeated runs of `checkpoints_in_ticks_fall_apart.py`, which failed in half of them on a busy machine.

**How it showed** Rank 0's output "climbs for about 4.64 s, then falls at once", or it was two or three overloads with a part of the cost each.

**Cause** Each checkpoint's end passed for a regrid. Periods differ in their number of ticks, so one jump in each made a slope. The parts of one
cause were joined only if both were scattered, but one can keep a period, and averaging leaves a rest that seems to last.

**Fix** In ticks, the periods' quarters are laid upon each other, and no one jump may be most of the climb. What the same rank has in the same region
is joined to a plain spell, unless it is a drift, or lasts beneath a single spell. All of 191 kept traces then have one finding. In one further run, whose
trace was lost, one of five checkpoints still had a finding of its own, with its right cost.

**Test** `tests/bugs/report/checkpoints_in_ticks_are_told_as_growth.py`, on four traces that each failed before.
