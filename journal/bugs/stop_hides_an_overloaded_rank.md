# One stop hid another rank's overload

**Found by** An independent test of the report, by a model.

**How it showed** After a stop of 22 s, a rank that cost 10% had no finding, and all waiting was put on the stop.

**Cause** The values of the stopped step are only good to a share of the stop, and the search took that one step for the run's noise. The account also booked the whole stop as the mean rank's waiting.

**Fix** Such a step is set aside, as ticks already were. The account books the other ranks' share of the stop.

**Test** `tests/bugs/report/stop_hides_an_overloaded_rank.py`.
