# Lost host takes a stepless run

**Found by** an independent test of the core, by a model.

**How it showed** If a program marks no steps, a host that is lost in its first two minutes takes the whole run with it.

**Cause** Until the run turned to ticks an agent had no row to send, so for two minutes a host was the only holder of all its time.

**Fix** Agents send that time as a standby of ticks, which is one kind of [the fallback](../only-copies.md).

**Test** `ends/lost_host_takes_a_stepless_run`; `OnlyCopies.AreSavedOfAProgramThatHasEndedNoStep`.
