# Time inside MPI_Test was booked as the program's work

**Found by** an independent test of the recorder and its MPI library.

**How it showed** A rank that only spun on `MPI_Test` for messages of 32 MB got 4.4 s of work in 5.5 s.

**Cause** In a spin, 63 of 64 polls went untimed and were taken to be as short as the last timed one. The poll that moves the
data takes milliseconds.

**Fix** Every poll is timed, like any other call. One reading for each poll would not do: it cannot say whether a long interval
lay inside the poll or after it. This costs time in programs that poll very often, as [the entry on
that](polling_loses_over_1_percent.md) says.

**Test** `tests/bugs/polls/long_poll_booked_as_work.py`.
