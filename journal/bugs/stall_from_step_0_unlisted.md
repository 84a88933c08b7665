# A stall in the first 20 steps was not listed

**Found by** An independent test of the operator's tools.

**How it showed** The same stall one step later was.

**Cause** A spell of over three steps needed steps on both sides.

**Fix** One that begins with the run needs only those after it, if they are at least as many, and its rank must have been slower than its peers.
We first asked for four times as many, which left out a stall of 30 steps in 100.

**What no rule can tell** A spell that fills over half of the run from its first step is its rank's usual time, and the rest is a change that stays. The report names it as an overload.

**Test** `tests/bugs/report/stall_from_step_0_unlisted.py`, and one in `tests/test_hard_answers.py`.
