# `diff --group` calls a total exact that lacks an end in no region

**Found by** an independent test of the readers, by a model, as a lead.

**How it showed** A group that goes on for a minute after its last step, in no region, is the `same` as one that does not, and the JSON says `exact`.

**Cause** A group's total ends with its last tail, and time in no region has none. Only the last finish of all ranks shows it, and the trace does not say whose that was.

**Fix** The total is not exact if any rank finished over 0.1 s after the group's last tail. If no step or tail explains that finish, a note gives the time, and the verdict is `unknown` where it could decide.

**Test** `Diff.AnEndInNoRegionMayBeThatOfEitherGroup`.
