# A program that polls between tiny pieces of work loses far more than 1%

**Found by** measurements of hpcc's RandomAccess, and again by an independent test of the MPI library.

**How it showed** A loop with one `MPI_Testany` for each random update of a large table lost 8 to 19%, with 63 of 64 polls
untimed.

**Cause** The wrapper's instructions and stores keep the processor from overlapping the table's cache misses.

**Still open** It is worse now. Skipping polls [booked their time wrongly](long_poll_booked_as_work.md), so each is timed, and
that loop loses about 190%. To find the floor we put bare stand-ins for a wrapper into the same loop, in turn, on a busy virtual
machine with an AMD EPYC:

| Around each poll | An update takes | Loss |
|---|---|---|
| Nothing | 161 ns | |
| One reading of the cycle counter | 200 ns | 24% |
| Two, which is the least that tells a long poll from long work | 282 ns | 75% |
| Two of `CLOCK_MONOTONIC_COARSE` | 290 ns | 80% |

So no rule that reads a clock at each poll fits in 1%, and a rule that does not must guess. A shorter way for repeated polls could
bring the loss near the floor, and was not built.

**Test** `tests/bugs/clients/known_47_polling_loses_over_1_percent.py`, which is expected to fail.
