# A report on steps after a group's end invents a standstill

**Found by.** An independent test of the readers.

**How it showed.** `report --group G --steps N-` gave "Standstill", with a saving of 95%, for processes that had
exited.

**Cause.** The steps were cut only if the group's end lay inside them. Otherwise the noise that its zeros decode as
was analysed.

**Fix.** Such a selection is refused, with the step at which the group ended. A group's sums and lists also count a
rank that has left as exactly zero.

**Test.** `tests/bugs/finished_ranks/finished_group_stands_still.py`, which fails without the fix. `odd_traces_test.cc` expects the refusal
wherever no rank of the group ran in the selected steps, and nowhere else.
