# A run of the planned length takes more than 90% of its budget

**Found by.** An independent test of values, from input to reader.

**How it showed.** 92 to 95% were used.

**Cause.** The last block was allowed all that the plan had earned, without the tenth that is kept back.

**Fix.** It keeps to the pace like any other, and takes more only to avoid a gap. A run that is over budget and only a
few blocks long gets up to a tenth fewer bytes.

**Test.** `tests/bugs/budget/planned_end_passes_90_percent.py`.
