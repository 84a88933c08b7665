# With the static recorder of 1.1, a jump of the calendar stretched the run

**Found by** A reading of the code.

**How it showed** A run of 4 s with a gap took 3,604 s.

**Cause** That recorder reads the calendar for each piece, and gaps are bridged by those times.

**Fix** Its pieces also have a steady time. Where the calendar is over 1 s off that, the agent reckons from the ring's
opening instead. Rows that were handed in whole, and all of release 1.0, have no second clock, so nothing can tell a
jump from a pause there.

**Test** None since release 1.4, which no longer traces programs with that recorder.
