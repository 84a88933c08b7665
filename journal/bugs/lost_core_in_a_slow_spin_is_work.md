# A spin that was mostly between its polls had much of a lost core booked as work

**Found by** an independent test of the new booking.

**How it showed** A fifth to a third of a pure spin was work.

**Cause** The [credit for lost cores](lost_core_between_polls_is_wait.md) was limited to eight pauses, and such a spin often loses
more than that between two losses inside a poll.

**Fix** The limit is 64. That alone left 13% as work, so the credit is also four times the gaps' due share, not twice.

**Test** `tests/bugs/polls/lost_core_in_a_slow_spin_is_work.py`.

With pauses of up to four times the longest seen inside a poll, 94 to 98% of that spin was waiting in four runs on a busy machine.

**That was not enough.** Six more runs, at a load of 130, gave 93 to 98%. We ran the rule by itself in twelve such spins of 4 s, to see what it misses:

| A lost core between polls was work because | ms in a run |
|---|---|
| None had been seen inside a poll yet | 0 to 148 |
| It was over four times as long as those that had | 0 to 238 |
| The credit was used up | 0 to 40 |
| It was under 50 µs | 7 to 11 |

The first two are chance, with a long tail. Only the thread's time on the processor tells a lost core from a task amid the spin, and reading that is a system call,
which recording promises not to make.

**Second fix** The process logs each pause that it has booked as work. Where a thread both spins and queues, the agent has the kernel
[record its switches](stall_beside_a_communication_thread_is_a_wait.md), and gives the call those pauses that were all spent in the queue. In six alternated runs, work after
the first ten steps was 14 to 25 ms of 3.6 s, where it had been 32 to 394 ms.

Two first guesses were wrong. We allowed 50 µs for the switch itself, which took up to 70 in a virtual machine. And the records began only after the first pause was seen,
by when the agent's own start had taken the core for 100 ms.

**What cannot be known** Nothing records a switch before the agent's first look, which left 39 to 102 ms as work in those runs, or where perf events are refused. The credit
stays for those cases, and the manual states the limit.

In those two cases no rule can be right. A task of 4 ms between two polls and a loss of the core for 4 ms give the process the same readings of its clock. The scheduler's total of queueing
does not say in which pause it lay. The thread's own processor clock would, but reading it is a system call, which recording promises not to make.

**The test is unsteady on a busy virtual machine.** It failed 9 of 30 runs there, with two builds alike. We guessed that switches took over 150 µs, but a bare spin showed at most 8 ms of those in 2 s.
It also showed 3 to 72 ms of pauses with no switch at all, which nothing in the guest tells from a task. We tried a script whose program adds those up itself, and subtracted them.
That also excuses ordinary interrupts, so the limit went from 1% to 0.75%. Counting only pauses over 50 µs left 3 failures in 40. With all over 2 µs, 40 of 40 runs pass, the worst at 13 ms
of 30 allowed, and release 1.3 fails 7 of 10. In a storm of such pauses the credit books some as waits, so the figure fell as low as -25 ms.

**Measured again for 1.4.1,** on cores that other work sometimes used. Release 1.3 failed 6 of 18 runs, and 8 of 10 with the old script. So the script shows the bug only now and then.
This release failed 2 of 34, with 84 and 100 ms of work, and 3 of 10 with the old script. Release 1.4.0 passed all of 16 runs, as did this one in turn with it. We suspect the other work, and did not establish that.

A review found that script looser at worst, 5.75% against 1%, so the old one stays. On three cores of its own it passed 20 of 20 runs.

**Since release 1.5.0** the credit is gone, and the pauses that no record decides are [undecided](../undecided-time.md).
