# A spin that was mostly between its polls had much of a lost core booked as work

**Found by** an independent test of the new booking.

**How it showed** A fifth to a third of a pure spin was work.

**Cause** The [credit for lost cores](lost_core_between_polls_is_wait.md) was limited to eight pauses, and such a spin often loses
more than that between two losses inside a poll.

**Fix** The limit is 64. That alone left 13% as work, so the credit is also four times the gaps' due share, not twice.

**Test** `tests/bugs/polls/lost_core_in_a_slow_spin_is_work.py`.

With pauses of up to four times the longest seen inside a poll, 94 to 98% of that spin was waiting in four runs on a busy machine.

**Still open** Six more runs, at a load of 130, gave 93 to 98%. We ran the rule by itself in twelve such spins of 4 s, to see what it misses:

| A lost core between polls was work because | ms in a run |
|---|---|
| None had been seen inside a poll yet | 0 to 148 |
| It was over four times as long as those that had | 0 to 238 |
| The credit was used up | 0 to 40 |
| It was under 50 µs | 7 to 11 |

The first two are chance, with a long tail, so the script stays on the open list. Only the thread's time on the processor tells a lost
core from a task amid the spin, and reading that is a system call, which recording promises not to make. The agent could correct rows
from the kernel's [records of switches](stall_beside_a_communication_thread_is_a_wait.md). That was not built.
