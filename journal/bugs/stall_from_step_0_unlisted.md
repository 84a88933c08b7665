# A stall in the first 20 steps was not listed

**Found by** An independent test of the operator's tools.

**How it showed** The same stall one step later was.

**Cause** A spell of over three steps needed steps on both sides.

**Fix** One that begins with the run needs only those after it, if they are four times as many. Without that limit, a load that falls in
mid-run was a stall.

**Still open** One that takes over a fifth of the run from its first step on looks like such a load, and is not listed.

**Test** `tests/bugs/report/stall_from_step_0_unlisted.py`, and one in `tests/test_hard_answers.py` that is expected to fail.
