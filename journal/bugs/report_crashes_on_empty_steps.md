# `report` died of SIGSEGV if half of the steps recorded no time

**Found by** Independent tests of the answers, of values and of the core.

**How it showed** A program that times only a region which runs now and then killed `report`, `view`, Python and, again and again, the
coordinator of `run`. So did one that ends with its output after a pause.

**Cause** With a median step of zero every step was "long", so no usual step was left to compare with, and the search for slowdowns read
from an empty list. A rising course could cover all steps too.

**Fix** Steps of no length have no usual length, and a slowdown needs steps both in it and outside it. `run` now makes its short answer in a
child process, so that no failure of the analysis can end the coordinator. The viewer still makes its report in its own process: there any
exception is survived, but a crash would not be.

**Test** `tests/bugs/report/report_crashes_on_empty_steps.py` and `tests/bugs/readers/python_report_crashes_on_empty_steps.py` and
`tests/bugs/readers/report_crashes_on_final_output.py`. `OddTraces` in `analysis_test` puts random traces of odd shapes through `report`,
`stragglers` and `diff`. It met this crash in 18 of its first 800.
