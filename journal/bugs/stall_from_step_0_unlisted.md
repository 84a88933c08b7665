# A stall in the first 20 steps was not listed

**Found by** An independent test of the operator's tools.

**How it showed** The same stall one step later was.

**Cause** A spell of over three steps needed steps on both sides.

**Fix** One that begins with the run needs only those after it, if they are four times as many. Without that limit, a load that falls in
mid-run was a stall.

**Test** `tests/bugs/answers/stall_from_step_0_unlisted.py`.
