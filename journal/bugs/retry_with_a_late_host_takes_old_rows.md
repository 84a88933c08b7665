# A retry whose host is late takes that host's rows of the attempt before

**Found by** the journal of [the first fix](../whose-rows.md).

**How it showed** An attempt without aggregators sealed one host's rows. In the retry that host's agent came over 5 s
late, and all 100 steps were saved with the old values.

**Cause** The segment has no identity, and no live ring claims its rank.

**Fix** None. A host of the retry that left early writes the same bytes. Refusing a segment that ended before the live
rings began would lose such a host's rows whenever its calendar is behind, which the simulation requires to work. The
launcher's name for the launch would settle it where there is one, but it does not reach the aggregators yet.

**Test** `tests/bugs/salvage/retry_with_a_late_host_takes_old_rows.py`.
