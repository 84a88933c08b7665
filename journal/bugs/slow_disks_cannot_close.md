# `close` gave up on sound stores with slow disks

**Found by** a review of every fixed timeout of the stores' clients.

**How it showed** With 2 s for each sync, `close` said that two stores did not confirm the end.

**Cause** It allowed 4.5 s for the election, and as long for the end, whatever the stores were doing.

**Fix** It goes on for up to 90 s while two stores answer and can write. A live root is still refused as soon as before.
The 3 s for reserving a name stay, since the application waits for that, and a job that gets no answer uses stores of
its own.

**Test** `tests/bugs/salvage/slow_disks_cannot_close.py`.
