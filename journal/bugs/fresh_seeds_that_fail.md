# Fresh seeds of the simulation that still fail

**Found by** 10,000 fresh seeds each of the usual kind, `--rough` and `--timed`, and about 5,000 of `--counts`. One, 27, none and 12 failed.
A later 10,000 of `--segments`, from 71000000, had four.
A seed's run changes with the code, so these may not repeat.

| Seeds | It says | Judged |
|---|---|---|
| `--rough` 562200353 and 21 more | A gap is falsely `out_of_reach` | The product: salvage took rows that a full ring dropped for freed ones. Since mended |
| 562100449 | Steps came from nowhere | The product: segments were 1.5 s late, so a run without steps was saved as one step. No value is wrong. The run now falls back for ended ranks only after 6 s, or when a gap is due |
| `--segments` 55008187 | A run of 6.8 s is saved as 7.8 s | The product, after an aggregator's steady clock jumped by 4 s. One host was told the clock before that and one after. Since mended, by [the clock's error](../clock-error.md) |
| `--segments` 57009034 | The run does not end | The product. [Since mended](root_falls_back_for_ever.md) |
| `--rough` 562200531, `--segments` 71008282 | A gap is falsely `ring_full` | The product. In both, a root changed the schedule after a gap and died before it had saved a step of the new one. The rings had freed time that its successor wanted. [Since mended](unsaved_change_to_ticks_frees_steps.md) |
| `--rough` 810000162 | A gap is falsely `out_of_reach` | The product: ticks after a gap were chosen while one ring was not heard, and that ring had freed later time with the gap. Since mended: the gap lasts until its time begins |
| `--rough` 562204149 | The run is wrongly called interrupted | The product, with a deadline of 5 s. After all aggregators restarted, both agents held their rings back for 10 s, as they do when they doubt the run's clock, and the root gave up at that moment. The rows were kept for `close --out`. Since mended: such an agent says so, and the root waits |
| `--rough` 562203855 and two more | The gap of an unseen death is too long | The checker, in the one that was traced: it missed a later death in the same gap. Corrected |
| `--segments` 56000782 | The same | The checker: the gap is the run's last, and the 658 ms are those until another rank's death. Corrected |
| `--segments` 71004351 | Two different records were chosen | The product: [a sound store set its log aside](sound_store_yields_to_its_own_fork.md). Since mended |
| `--segments` 71005957 | A rank's last 425 ms are lost | Not traced. Three steady clocks had jumped, and ticks lay apart. It no longer fails |
| `--segments` 873100213 | A run of 15.7 s is saved as 17.5 s | The product. One host sealed its ranks before the steady clocks of both aggregators jumped, and the other was first told the clock after that. Since mended: aggregators watch for leaps too |
| `--segments` 873000133, `--timed` 874000194 | A death is dated 2.3 s late | The product. A host sealed its rings after an aggregator's steady clock had jumped. [Since mended](../clock-error.md) |
| 872200321 | A run of 5.7 s is saved as 6.7 s | The product, with no jump. A host sealed its rings and left while the roots changed. [Since mended](../clock-error.md) |
| `--segments` 873200857, `--rough` 871101101 | A run is too long by 6 s and by 2 s | The product. In each, a steady clock jumped and a host was given back. [Since mended](../clock-error.md) |
| `--rough` 920000273 | A rank lost its last 96 steps to a death | The product. The run turned to ticks of 10 s just after a step that a death had cut short, and a gap before ticks lasts until one moment for all. Since mended: a whole step is saved in between |
| `--segments` 910000239 | A gap is `ring_full` long after the faults | After an outage of 38 s, a root that was started by hand waited 16 s before it took a sealed rank's rows, probably for want of [proof that they are this run's](../proof-of-a-run.md). The rings, of 29 s there, overflowed further. The gap is marked |
| `--segments` 910001125 | The run does not end | All rows were sealed before the first record, and one host's were never taken, probably for the same want. They stay on the stores, [for `close`](late_aggregators_never_find_a_sealed_run.md) |
| `--counts` 875100922 | Equal steps were cut by the clock | Probably the checker: one rank hung, and the others were over half a ring ahead, which is when the run turns to ticks |
| 872201092 | A row lies beyond its rank's life | The product: a segment dated a death 0.7 s before the agent did, and shortened the life while that agent still sent its rows. Since mended |
| `--counts` 562401045 and ten more | Cells are missing | The checker, in those that were looked at: a tiny budget gives up a block's counts first, and says so, but it read them as zeros. Corrected |
| `--counts` 562400635, `--segments` 71001964 | A step is not that of rank 0 | The checker: that rank had finished in the ticks before. Corrected |
| 650000257, of three kinds | The same, of rank 2 | The checker: that rank was ahead, and had died before a gap. Corrected |

20,000 seeds of ten kinds with `--long-blocks`, from 82200000, had these too. None was traced. The first four also failed with blocks of 64 steps. They pass on today's code, but nothing was mended for them, so their causes may remain.

| Seeds, with `--long-blocks` | It said |
|---|---|
| `--rough` 82200696 | A run's saved length is wrong by 1.3 s |
| `--rough` 82200769 | The only aggregator never becomes the root, after two stores were replaced |
| `--slow-links` 82201061 | A death has the wrong time |
| `--rebooted` 82200331 | A gap comes long after a host was proven gone |
| `--segments` 82201315 and 82201528, `--rebooted` 82200558 | They stopped failing when the option's scenario was corrected, and so became other runs |

**Fix** None for the others. After the first corrections, 3,000 fresh seeds each of the usual kind, `--rough`, `--counts` and `--segments` had only 650000257.

**Test** `simulation.segments_seed_55008187` and `simulation.rough_seed_562204149`. `Outage.AcrossAJumpOfTheClockStatesItAndDoesNotLengthenTheRun` has one host told the clock before a jump, and another after it.
