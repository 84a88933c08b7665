# A partial copy of a host's rows spoilt the whole one beside it

**Found by.** An independent test of the operator's tools.

**How it showed.** `close --rows PART --rows WHOLE` saved 64 of 300 steps, without a warning. With a partial copy alone, readers said that a rank had died
which had finished.

**Cause.** Each folder got an agent, which reported every ring that its index listed and it could not read as that of a dead process.

**Fix.** Each rank is taken from one folder in which its ring can be read, and an agent's index lists only those. Other ranks are absent, like those of a host that kept nothing.

**Test.** `tests/bugs/salvage/partial_copy_beside_whole_rows_makes_a_gap.py`.
