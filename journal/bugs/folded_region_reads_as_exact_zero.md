# A region that a block folded reads as an exact zero

**Found by.** An independent test of values, from input to reader.

**How it showed.** With over 256 regions whose sizes change, 5,184 values were given as 0 with `error_ns` 0, for true
milliseconds.

**Cause.** Readers took every column that a block lacks for one that nobody entered, and never looked at `folded`.

**Fix.** In a folded block such a value's error is the maximum of the block's two sums. It stays 0, not NaN, since its
time is in `other work` and totals must not change. Its list has that error, Python's figures for it are NaN, the viewer does
not call it exact, and `windows` and `info` mark it.

Leaving such lists out was tried first. The fault scenarios `too_many_regions*` failed, rightly: every region has a
line in every window.

**Test.** `tests/bugs/readers/folded_region_reads_as_exact_zero.py`.
