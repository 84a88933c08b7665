# Work between calls of MPI_Put is a wait

**Found by** an independent test of the clients and connectors, by a model.

**How it showed** A rank worked for half a microsecond before each `MPI_Put`, and had five times as many as its peer. Of
its 2.0 s of work, 0.26 s were saved as work and the rest as `MPI_Put`. The report named no overloaded rank, and said
that the ranks take turns.

**Cause** `PollingLoop::begin_call` (`src/paths/polling_loop.h`) takes any gap of under 1 us between two one-sided calls
for a poll of another rank's memory, also where the calls only write. The manual does not list that as waiting.

**Fix** Such a gap is waiting only in a run of calls that has a read or four calls on the window, has no write, and has a call on the window between any two reads.
The first fix asked for a read, and an independent test found that [a loop on a rank's own window](polls_of_own_window_are_work.md) was then a third work.
Work between completed reads still looked like a poll: of 1.2 s, 0.08 s were saved as work. A read now polls only if its place is among the last eight that were read.
Under a microsecond between two reads of one place is waiting by definition, as between two calls of `MPI_Test`.

**Test** `tests/bugs/polls/work_between_puts_is_a_wait.py`, `work_between_reads_of_a_table_is_a_wait.py` beside it, and `src/paths/polling_loop_test.cc`.
