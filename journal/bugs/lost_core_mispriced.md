# A lost core was priced too low, and stops were dated too early

**Found by** [faults in real programs](../naming-code.md), with older code.

**How it showed** In Quantum ESPRESSO a lost core was priced at 48 ms while 841 ms were called stalls, and 5 of 90 stops were placed 0.5 to 0.8 s early.

**Cause** It was never established, and dating and pricing have been rewritten since.

**Fix** None was made for it. A program that times both faults itself had its stop dated to the step in each of five runs on a busy machine. The check of
the lost core holds only where others leave the cores alone. Quantum ESPRESSO was not run again.

**Test** `tests/bugs/report/lost_core_mispriced.py`.
