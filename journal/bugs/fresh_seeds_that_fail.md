# Fresh seeds of the simulation that still fail

**Found by** 10,000 fresh seeds each of the usual kind, `--rough` and `--timed`, and about 5,000 of `--counts`. One, 27, none and 12 failed.
A seed's run changes with the code, so these may not repeat.

| Seeds | It says | Judged |
|---|---|---|
| `--rough` 562200353 and 21 more | A gap is falsely `out_of_reach` | The product: salvage took rows that a full ring dropped for freed ones. Since mended |
| 562100449 | Steps came from nowhere | The product: segments were 1.5 s late, so a run without steps was saved as one step. No value is wrong |
| `--segments` 55008187 | A run of 6.8 s is saved as 7.8 s | The product, after an aggregator's steady clock jumped by 4 s. Not traced |
| `--segments` 57009034 | The run does not end | The product, once in 10,000. Not traced |
| `--rough` 562200531 | A gap is falsely `ring_full` | Not traced |
| `--rough` 562204149 | The run is wrongly called interrupted | Not traced. It has a deadline of 5 s |
| `--rough` 562203855 and two more, `--segments` 56000782 | The gap of an unseen death is too long | Probably the checker, which misses a later death in the same gap, or longer ticks after it |
| `--counts` 562401045 and ten more | Cells are missing | Probably the checker: the two that were looked at have tiny budgets, which give up counts first |
| `--counts` 562400635 | A step is not that of rank 0 | The checker: that rank had finished in the ticks before |

**Fix** None for the others. No checker was loosened for them.
