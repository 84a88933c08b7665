# An independent check after the mending of 1.3

Someone who wrote none of the code judged the changed tests, and recorded what clients sent and got back under load and faults, at ea7f4da.

## Under load

111 runs of 2 to 72 ranks had 1,351 faults: kills, pauses, cuts, SIGTERMs, stalled and wiped disks, and thin links. The check covers 4,901 live reads
and 1.5 million values. No saved window was lost or changed, and no value was wrong. After a single fault, a block was saved within 2.7 s.
It did not cover the 1% and the 10 µs, power cuts, salvage, MPI or the report.

It saw [one breach](bugs/kill_in_an_outage_loses_a_long_tick.md). In an earlier trial, records of a dead rank's gaps once used up a budget of 30 kB,
so that the rest of that gap gave `budget` as its cause.

A second check, at 727d4d8, had 138 runs, 1,111 faults and 1.9 million values, with the same limits. No saved window was lost and no value was wrong.
In budgets of 6 to 7 kB, two runs ended in a marked gap and two passed the 90%.

## Changed tests

No limit or seed in `tests/faults`, `tests/sim` or `tests/model` was loosened.

| Change | Verdict |
|---|---|
| Four scripts in `tests/bugs/stores` had a milder fault or a longer limit than their finder's | Weaker, and restored. [One then fails](bugs/two_disks_restored_from_backups_unmarked.md) |
| The oracle left out whichever steps the report said that it had | Weaker, and mended: it checks each |
| `CrashGuardTest.AKillCostsNoTaskAndOneBlocksRehearsal` | Weaker: a killed rehearsal now counts as a failure, for an encoder that runs out of memory |
| `StretchTest.ABurstOfNoiseChangesNoShare` was replaced | Not as strict, but it demanded names without evidence |
| `Stalls.ALagThroughSeveralNoisyRegionsIsKeptWhole`, itself new | Loosened twice when lags stopped being joined always. It accepts three of five parts |
| Fault scenarios of 72 ranks | Their agents now send on each beat, so only the simulation has those that send on the long one |
| Scripts that fail only now and then are on the open list | They do not guard their partial fixes |

## What the mending costs

Twelve verified hours of 32,768 ranks were played three times with each release, in turn, on 32 cores whose host was busy. Brackets hold the range.

| | 1.2 | 1.3 |
|---|---|---|
| Wall time | 157 s (118 to 164) | 159 s (140 to 178) |
| Processor time | 3,607 s (3,118 to 3,854) | 3,905 s (3,658 to 4,066) |
| Bytes | 326,924,430 | 326,938,446 |
| `report` on 8 cores | 0.96 s (0.96 to 1.26) | 1.26 s (1.00 to 1.35) |
| `stragglers` on 8 cores | 0.51 s (0.50 to 0.63) | 0.61 s (0.47 to 0.62) |
| The viewer's first order by slowness | 0.33 s (0.30 to 0.35) | 2.2 s (1.8 to 2.3) |
