# Untimed work on different ranks at different times was priced at half

**Found by** An independent test of the day's fixes to the answers.

**How it showed** 1.8 s for 3.6 s.

**Cause** The slow ranks' mean lead was taken, as if they were slow together.

**Fix** Each step's largest lead among them is summed.

**Test** `tests/bugs/report/untimed_work_in_turn_priced_at_half.py`.
