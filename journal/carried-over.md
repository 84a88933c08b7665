# The fixes in the work that was kept aside

Work that followed release 1.4 mixed fixes with features, and was not released. [A bundle](../experiments/features-kept-aside/README.md) keeps all of it.
Only its last state had survived, with 934 changed files and no history, so no commit could be picked.

We could take the features out, or pick the fixes out. The features ran through the stores, the recorder, the tree and the whole manual, and
nothing else could have been mended until they were gone. So we began from release 1.4 and picked, area by area. The analysis was the exception:
nearly all its changes were fixes, so it came over whole and lost its features.

These pages say what became of each fix: [rows](carried-over-rows.md), [the tree](carried-over-tree.md), [launches](carried-over-launches.md),
[figures](carried-over-figures.md) and [answers](carried-over-answers.md). This table has the rest.

| Fix | What became of it |
|---|---|
| `--version` and the packages said 1.3.0 | Written again, as 1.4.1 |
| Golden files of format 4 | Written again with release 1.4 itself. The others had fields that no release wrote. Their generator and tests were carried over |
| The sanitized tests wait for free cores | Written again, as [stages](ci-scheduler.md#stages) |
| `agent_keeps_soft_file_limit` failed in its set-up | Carried over |
| The client record's wider rules on a run's start and a life's end | Not carried over. The stricter rules stay |
| The manual's contradictions on relinking, the order of an upgrade, a finished rank, the causes of gaps and the command's start | Written again |
| The manual's new layout, and the tests that run its examples | Not needed for a fix. Its other rewordings were not compared one by one |
| Fuzzers of segments, old rows and the stores' messages | [Carried over](fuzzing-format-4.md), without the requests of features |

## What the fixes cost

Releases 1.4.0 and 1.4.1 ran [the same 2,048 steps of 32,768 ranks](../docs/performance.md#queries) in turn, three times each, on an idle machine with 32 cores.

| | 1.4.0 | 1.4.1 |
|---|---|---|
| Simulating, saving and verifying | 9.2 to 10.6 s | 9.1 to 9.4 s |
| The trace | 12.64 MB | 12.64 MB |
| `report` on 8 cores | 4.2 to 4.3 s | 6.7 to 6.9 s |

We keep the slower report, since it says something false in half as many runs. The cost of a recording call and the job's slowdown were not measured again.

At the end of the round they ran in turn again, three times each on 32 cores, with the verified twelve hours too.

| | 1.4.0 | 1.4.1 |
|---|---|---|
| Twelve hours, simulated, saved and verified | 136 to 153 s | 136 to 146 s |
| That trace, with no gap | 333.1 MB | 333.1 MB |
| `report` of 2,048 steps on 8 cores | 4.0 to 4.1 s | 6.0 to 6.1 s |
