# Dealing work out was said to save more than the imbalance cost

**Found by** The README's own example, and an independent test of the answers.

**How it showed** "Imbalance cost 353 ms to 501 ms", and "would save 328 ms to 514 ms".

**Cause** Savings were capped at all waiting, which includes communication.

**Fix** One last stage holds all findings, the rest and the remedies against the cost that the headline states, and against the wall time.
Where turns or finished ranks add to that cost, the headline gives both figures. A finding that removes work says so if the savings pass the
cost.

**Test** `tests/bugs/report/saving_passes_cost.py`. `OddTraces` checks these sums on random traces.
