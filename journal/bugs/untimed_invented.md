# At the fifth rung, the report invented time outside any region

**Found by** An independent test of the report and the viewer.

**How it showed** 6.55 s for none, in a run that it lengthened by as much.

**Cause** Without a clock the run lasts as long as the longest rank's decoded sum, and the largest of 1,024 coarse sums is mostly error.

**Fix** The allowance for that error grows as the windows get fewer. What is left is no untimed code, but the time after the other ranks'
end: it is booked as `finished`, with a range from zero.

**Test** `tests/bugs/report/untimed_invented.py`.
