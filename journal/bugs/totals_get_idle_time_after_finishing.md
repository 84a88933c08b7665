# A trace of one step got about 1% "idle after finishing"

**Cause** Without a clock, the longest rank's decoded sum was believed if it passed the scatter of its neighbours. In one window no error averages out.

**Fix** There the lead must pass the stored bound. Wherever the length comes from decoded sums, it and the idle time are worded as estimates.

**Test** `tests/bugs/report/totals_get_idle_time_after_finishing.py`.
