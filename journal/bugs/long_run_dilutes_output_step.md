# In a long run, rank 0's output step was told as several steps of a fraction of its length

**Found by** An independent test of the answers.

**How it showed** Output of 1 s in every 100th of 70,000 steps.

**Cause** Among the few steps of a sample, ordinary ones fall in with any period, and the claim averaged over them.

**Fix** In a sample, a period keeps only the steps that show the excess. The period itself comes from the exact series.

**Test** `tests/bugs/report/long_run_dilutes_output_step.py`.
