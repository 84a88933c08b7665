# A spin that was mostly between its polls had much of a lost core booked as work

**Found by** an independent test of the new booking.

**How it showed** A fifth to a third of a pure spin was work.

**Cause** The [credit for lost cores](lost_core_between_polls_is_wait.md) was limited to eight pauses, and such a spin often loses
more than that between two losses inside a poll.

**Fix** The limit is 64. That alone left 13% as work, so the credit is also four times the gaps' due share, not twice.

**Test** `tests/bugs/clients/lost_core_in_a_slow_spin_is_work.py`.

With pauses of up to four times the longest seen inside a poll, 94 to 98% of that spin was waiting in four runs on a busy machine.

**Still open** That is too near the script's 90% to call it mended, so the script is on the open list.
