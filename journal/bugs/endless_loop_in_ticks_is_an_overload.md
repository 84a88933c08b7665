# An endless loop in ticks is told as an overload

**Found by** An independent test of the report, by a model.

**How it showed** `report` advised moving work off the rank for which all others waited. 1.4.0 finds the hang.

**Cause** `still_move` rules out a hang if the busy ranks change region.

**Fix** See [hangs_in_ticks_pass_for_overloads](hangs_in_ticks_pass_for_overloads.md).

**Test** `report/endless_loop_in_ticks_is_an_overload`.
