# Of two ranks, the slow one was blamed in the wrong region, or not at all

**Found by** An independent test of the libraries, in which one to three of five runs were answered wrongly.

**How it showed** Rank 1 took four times as long in `solve_pressure`. `report` named `main`, or told of uneven steps or
lasting differences. The trace's values were right. The first guess was the machine's load, which had no part in it.

**Cause** A term's regions were chosen against noise that had been measured with the term still in the values. Among
two ranks that noise is the imbalance itself, here 114%, so "all regions alike" was as likely as the true one and cheaper
to name. The finding then went to whichever region happened to be longer on the other rank.

**Fix** The noise is measured with the term taken out, as it already was for the term's significance. On 300 programs of
the oracle from seed 5,500,001, 9 runs with a false statement became 8, and 373 close savings 377.

**Test** `Causes.OneOfTwoRanksIsSlowInItsOwnRegionAlone`, which failed before.
