# A paused reader dropped the end that it had heard

**Found by** CI, where `test_any_store_that_has_a_runs_end_serves_it_alone` failed once.

**How it showed** `close` called a store silent that held the whole run. The same folder served it afterwards.

**Cause** One store will do after 4 s, and the reader gives up after 5. A reader that stood still over that second gave up without weighing its answers. We infer that from another test's stall at the same moment.

**Fix** The reader weighs them once more after its timeout.

**Test** `test_a_reader_that_is_paused_past_its_timeout_takes_the_end_that_it_has_heard`.
