# A function vanished from one rank when its peer slowed down

**Found by** an independent test of the answers.

**How it showed** In 3 of 14 runs, rank 0's `solve` was booked to `advect` from about 10 s on, and the report blamed `solve`.

**Cause** By reading: the slower peer made a step last 80 ms, and samples came every 40.5 ms. So they fell on the same few places
of each visit for seconds, and counted as independent proof that the work had changed.

**Fix** The log of visits gives each sample's place in its visit. If those places are uneven beyond chance, by Kuiper's
statistic, the samples count only for as much as that unevenness allows, and the process's period is moved by up to a tenth. The
usual period is now 9.566 ms, which we searched for to keep clear of round times.

**Test** `tests/bugs/function_names/function_vanishes_after_setup.py`, which showed it only now and then, and
`Evidence.SamplesThatKeepStepWithTheVisitsAreWorthLittle`.
