# If a polling loop napped twice in a round, the first nap was work

**Found by** an independent test of [an earlier fix](work_after_a_nap_vanishes.md), which had caused it.

**How it showed** 2.7 s of waiting were 0.2 s.

**Cause** To place a nap exactly, that fix forgot earlier ones with work after them.

**Fix** All count, joined at the last one's end. From the second round on the first is known, and so is placed exactly.

**Test** `tests/bugs/polls/first_of_two_naps_is_work.py` and `PollingLoopTest.BothNapsOfARoundAreWaiting`.
