# A loop of tests and naps was work, if the last request that it tested had completed

**Found by** a second independent test of the MPI library.

**How it showed** A threefold imbalance read "Load balance is 1.00".

**Cause** A test of a null request says true, and only time after an empty poll could be waiting.

**Fix** A loop goes on until it finds the request for which it last polled in vain, whatever it finds of others on the way.
Requests are told apart by where they lie, so this needs no knowledge of null handles, and also covers one that completes amid the
loop.

**Test** `tests/bugs/polls/finished_request_turns_naps_into_work.py`. Also
`PollingLoopTest.ALoopGoesOnUntilItsOpenRequestIsDone`.
