# An emptied store waits up to a minute for peers that were replaced

**Found by** an independent test of the operator's tools, by a model.

**How it showed** Stores 1 and 2 were replaced in turn, and store 0 then started on an empty folder. For all the 15 s of
the test no reader with the old cluster file could open an ended run, though two stores were serving. An earlier test
measured 57 s.

**Cause** Peers that are level speak once a minute (`kLongestSilence` in src/store/membership.cc), even after their
connection to a store has broken.

**Fix** A store whose connection to a peer ends asks that peer every 2 s until it answers.

**Test** `tests/bugs/stores/emptied_store_waits_a_minute_for_moved_peers.py`.
