# A sleep after a loop of polls and naps was saved as waiting

**Found by** an independent test of the MPI library.

**How it showed** The slow rank's 2 s of sleep were `MPI_Iprobe`, and the report cleared it. Release 1.2 had it right.

**Cause** A sleep from the instruction of a loop's nap was waiting from its start, whatever came before and after. In Python all
sleeps have one instruction.

**Fix** It must also be the first since the poll, follow it about as soon, and last at most four times as long as the last nap
that a poll proved. Any other sleep is waiting only if a poll follows. In ticks, a sleep of seconds that comes straight after the
loop's last poll is still shown as waiting while it lasts.

**Test** `tests/bugs/polls/sleep_after_polling_loop_is_wait.py`, which failed before, and
`PollingLoopTest.ASleepFromALoopsPlaceIsWorkUnlessItIsLikeItsNaps`.
