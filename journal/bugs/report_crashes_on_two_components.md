# `report` died of SIGSEGV on some runs whose halves have regions of their own

**Found by** An independent test of values.

**How it showed** 3 of 480 random coupled runs crashed.

**Cause** Two overloaded halves were joined into one finding of every rank, and the test for grades took the maximum of the other ranks, of
which there were none.

**Fix** A set of all ranks is no grade of the others. Ranks in different regions are no longer joined either ([late_spell](late_spell.md)).

**Test** `tests/bugs/report/report_crashes_on_two_components.py`. `OddTraces` in `analysis_test` puts random traces of odd shapes through
`report`, `stragglers` and `diff`.
