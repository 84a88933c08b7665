# In a run of several tiles, stalls that recur took the room that is kept for lone ones

**Found by** A check of tests that had been loosened: `Stalls.TheWorstOutlastAFlood` allowed 896 stalls where it had allowed 448.

**How it showed** A flood of 4,000 stalls, four on each rank, filled twice the block's room.

**Cause** Only a tile knew which of its stalls recur. Where tiles were merged, all passed for lone ones, which get room beyond the limit.

**Fix** The mark travels up the tree with the stall, which costs a byte there and nothing in the trace. `bench/planted_stalls.py` lists just as many
of its stalls, also with `--locally`.

**Test** `Stalls.TheWorstOutlastAFlood`, with its first limit, which fails without the fix.
