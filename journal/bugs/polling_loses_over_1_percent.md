# A program that polls between tiny pieces of work loses far more than 1%

**Found by** measurements of hpcc's RandomAccess, and again by an independent test of the MPI library.

**How it showed** A loop with one `MPI_Testany` for each random update of a large table lost 5 to 30% under release 1.2, with 63
of 64 polls untimed. That [booked their time wrongly](long_poll_booked_as_work.md). With each poll timed in full it lost 116 to
207%.

**Cause** The loop is as fast as it is because the processor overlaps the cache misses of two rounds. That is a cliff: once a
round no longer fits its window, the loop takes twice as long. We put bare stand-ins for a wrapper into it, in turn, with Open MPI
on a busy virtual machine with an AMD EPYC.

| Around each poll | Loss in three runs |
|---|---|
| A call that only passes it on | 2 to 6% |
| 80 more instructions | 6 to 9% |
| Two readings of the cycle counter, the least that tells a long poll from long work | 4 to 9% |
| Those and 20 instructions, or 16 stores | 3 to 10% |
| Those and 40 instructions | 97 to 100% |
| Two readings of `CLOCK_MONOTONIC_COARSE` (one run) | 108% |

**A short way** A poll that repeats the one before, at once and in vain, now takes a short way of about 48 instructions. It reads
the counter twice and notes how far it has got, and the books are made up when the spin ends, or after 200 µs. So it is as exact
as the long way. The loop lost 10, 12, 13, 15 and 76% under Open MPI at a load of 80, where release 1.2 lost 24 to 27%. Versions
of 85 and 56 instructions lost 60 to 105%, so another processor may fall off the cliff.

Timing only some polls cannot be right: a long poll or long work would hide among the rest, and the one clock that is cheap to
read and could catch it costs more than the counter. Even a wrapper that does nothing passes 1%. Polls from several places in
turn, those of other threads, and on x86-64 those under another clock than the counter still take the long way.

The short way has since fallen off the cliff on an EPYC too. In three alternating runs the loop lost 115 to 123%, and under release 1.4.0 122 to 124%. Three later pairs gave 119 to 126% and 112 to 117%.
On a Xeon (model 207) it does so as well, and the loop loses 160 to 230%. There any reading of the clock does. These stand-ins ran on three ranks,
with rounds of 117 to 134 ns.

| Around each poll | Loss |
|---|---|
| Two readings of the cycle counter | 115 to 135% |
| One | 82 to 98% |
| A flag that is set and cleared, the least that sees the poll return | 3.6 to 5.5% |
| A count and a jump to MPI, with a reading every 1,024th time | 0.4 to 0.9% |
| A count and a jump | 0.1 to 1.6% |

So no wrapper that sees a poll's answer or its length keeps 1%, and a jump has no slack. With a jump, only samples could tell a long poll from long work, and a thread has
at most 26 a second. A stall of 200 ms would then be an estimate where it is now exact, and unknown where samples are refused.

[A count and a jump](../../experiments/recorder/count-and-jump.patch) was then built into the library for `MPI_Testany`. Its wrapper has ten instructions and no frame. Every 1,024th poll takes the long way,
which books the batch as waiting if it took under a microsecond a poll, and otherwise as work. Both ran on that Xeon.

| | The library | A count and a jump |
|---|---|---|
| The loop's loss | 119% | 1.3, 1.7, 1.7, 1.3 and 2.0% |
| Work booked to a rank that only polls for large messages, in 4.4 s | 0.01 s | 3.37 s |

So it misses the limit and brings the wrong booking back, and it was not kept. No rule can mend that booking. A last poll that copies a message for 7 ms, and a quick one that 7 ms of work follow,
look the same to a wrapper that sees only where calls begin. The cheapest wrapper that sees a poll end costs 3.6%, and so that is the floor for a right answer.

**Fix** Such polls now [go straight to MPI](../untimed-polls.md), and samples book their time.

**Test** `tests/bugs/call_cost/polling_loses_over_1_percent.py`, which still fails on one of our machines.
