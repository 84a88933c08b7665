# Count in a tail is dropped

**Found by** An independent check of a record of clients against the promises, by a model.

**How it showed** A number that a rank added after its last step was nowhere in the trace, and nothing said so.

**Cause** The list of a rank's tail kept only times.

**Fix** `Endings.tail_counts` has the sums and the ten largest, and `info` shows them. If the budget has no room, one empty entry says so. A count also no longer makes a tail a long one.

**Test** `tests/bugs/counts/count_in_a_tail_is_dropped.py`, and `BlockEnds.MarkTheCountsOfATailThatTheBudgetHasNoRoomFor`, and the simulation checks every tail's count.
