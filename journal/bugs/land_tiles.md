# An ocean with land lost 34% to imbalance that never changes, and got "No process or host stands out"

**Found by** A case rebuilt from public bug reports.

**How it showed** A quarter of 1,024 tiles were land. Release 1.1 had named the ranks.

**Cause** The set was found, but before it was priced by its fit, it had to pass by its words. Those bring the named ranks down to their
peers and leave the coasts, so dealing the work out seemed to save nothing. The cause was dropped after the rest had been judged small.

**Fix** Where the fit gives the price, it also decides whether the cause stays. A large loss that dropped causes leave behind now becomes a
finding of its own.

**Test** `Answers.AnOceanWithLandIsNamedAndPricedAtItsImbalance`.
