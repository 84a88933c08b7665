# A retry deletes the rows of the attempt before it

**Found by** an independent test of the operator's tools, by a model.

**How it showed** An attempt's aggregator never started, and its agents left all rows on the stores. A retry was started
by hand under that name. Once it had ended, the stores had none of the attempt's segments.

**Cause** An aggregator called a segment settled if its leaf refused the rings, and a store dropped every segment of an
ended run's name.

**Fix** An aggregator only stops reading such a segment. A store compares each leftover segment with the run's identity and
the span in which its rings were opened, and keeps a stranger's, or one that it cannot read. `close --rows FILE --out`
makes a trace of those files. They stay until the run is removed.

**Test** `tests/bugs/salvage/retry_deletes_the_rows_of_the_attempt_before.py`.
