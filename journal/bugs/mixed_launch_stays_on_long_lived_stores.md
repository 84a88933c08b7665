# A mixed launch stays on long-lived stores as a sound run

**Found by** an independent test of the launcher under Slurm, by a model.

**How it showed** One rank's first case failed before it recorded, in a job with `--cluster`. The runs `tide` and
`tide.launch2` had rank 2's next case beside the others' own, as exact values. `run` said once not to trust them, and
then "the stores hold it as the run tide". `report` and `slowest` read both with status 0 and no mark, 5 times of 5.
Only a file is renamed to `T.lag.mixed`.

**Cause** `set_trace_aside` does nothing without a file, and nothing marks the run on the stores, whose end is final by
then. `report_outcome` goes by `verified`, which stays set.

**Still open** `run` now names each such run as mixed, and no longer announces it. Readers are not told: the shift shows only at the job's end,
and a run takes no record after its own. A mark would need a new kind of record on the stores.

**Test** `launch/mixed_launch_stays_on_long_lived_stores`, which is expected to fail.

**Later** No trace is renamed any more. [Each says how its ranks were joined](../origins-of-ranks.md), and which of them ran another command.
