# A rank that blocked after queueing had part of its sleep in other functions

**Found by** an independent test of [the fix for hung ranks](hung_rank_is_placed_in_the_wrong_function.md).

**How it showed** A rank that blocked for 9 s in `read_forcing` "died in main". On shared cores a quarter to a half of that sleep was saved as `advect` or `main`.

**Cause** There were two. While a thread did not run at all, it kept the share of queueing from when it last had, and that share went to the
functions that compute. And a dead process that had not been waited for looked like one asleep in no known function.

**Fix** A thread that neither ran nor queued has no share of queueing. A peek that finds no stack counts for nothing.

**Test** `tests/bugs/function_names/blocked_rank_is_placed_in_main.py` and `Idleness.AThreadThatSleepsThroughALookHasNotQueued`. Six at once on four
busy cores, the script failed in 10 of 12 runs before and in none of 12 after.
