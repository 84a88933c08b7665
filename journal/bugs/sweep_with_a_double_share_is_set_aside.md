# A sweep with a double share is set aside

**Found by** An independent test of the fixes to launches and the recorder, by a model.

**How it showed** Three tasks ran three doubling sizes in turn, and rank 0 had a double share. Nothing failed, but all traces were renamed as mixed. That came with the detection of ranks that are a turn ahead.

**Cause** `lead_of_odd_ranks` goes by commands alone, though the last launch has all its ranks.

**Fix** The verdict waits for the application's end, and needs a last launch that lacks ranks and whose processes finished. No release had this bug.
If that rank fails before it records its last turn, its commands are just those of one that failed in its first, and the traces are still renamed.

**Test** `tests/bugs/launch/sweep_with_a_double_share_is_set_aside.py`.

**Later** No trace is renamed any more. [Each says how its ranks were joined](../origins-of-ranks.md), and which of them ran another command.
