# The report of 2,048 groups took minutes

**Found by** An independent test of large runs, by a model.

**How it showed** `run` ended without its answer, over a trace of 25 kB.

**Cause** The searches for moving load and for a slow group each went over all groups again for every group.

**Fix** Both work out all groups' figures once. Mending the first alone, which the script had named, still left over 20 s. It now takes 3.6 s of processor time.

**Test** `tests/bugs/report/report_of_an_ensemble_takes_minutes.py`.
