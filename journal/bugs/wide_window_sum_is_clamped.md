# A wide window's value is cut off at 104 days, and called exact

**Found by.** An independent test of values, from input to reader.

**How it showed.** The slowest rank of a wide window had exactly 2^53 ns.

**Cause.** Leaves clamp a window's sum to what the codec holds, and nothing kept a wide block below that.

**Fix.** The root halves a wide block while the census says that a rank's sum could reach the limit. If the budget has
no room for the narrower blocks, they are marked gaps.

**Test.** `tests/bugs/readers/wide_window_sum_is_clamped.py`.
