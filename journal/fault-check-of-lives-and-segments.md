# An independent check of lives, segments and salvage

Someone who wrote none of the code listed the promises, recorded what clients sent and got back under faults, and used the new features from the manual alone.
The build was a79b78a5, and 3f1fe3b7 for the last 40 trials. The verdicts are model-labelled.

No saved window was lost or changed, and no value, sum or list was wrong. What broke was mostly what the answers say about deaths. One combination of faults left no trace.

## Method

[The harness](../experiments/client-record/README.md) gives each trial eight hosts made of namespaces. Each rank is a process that adds a known function of rank, turn and region
20 or 30 times a second, and writes the time of each turn and of its end in a book. A turn is a step unless the clock cuts the run. For ticks, each rank also adds a tally to a region that
at most eight ranks share. That region's list is exact, so it says which turns each tick holds, and with that every other value.

Two followers and a reader that asks every 2 s, from changing hosts, keep their answers. Two streams of faults kill, stop, pause and cut off stores, aggregators, agents, supervisors and `run`,
and give stores empty or old disks. Up to 56 trials shared four cores, which they kept busy.

There were 628 trials of 3 to 72 ranks, with 4,992 faults, 16,374 live reads and 41.7 million checked values. Of those, 512 broke nothing and 13 were spoilt by the harness.
Those 13 were played again with the mended harness: 12 held, and one had finding 2.
The judge noticed all 42 damages that were planted in two sound records, such as a nanosecond in a sum, a tick that is 150 ms out, or a death that is left out.

## The promises

| Promise | Result |
|---|---|
| Any two stores' disks hold every window, also after a store had an empty or old one | Held |
| Readers get each step once and in order, and nothing vanishes or changes | Held |
| Values are within 2% of the window's maximum and their region's stated bound. Sums and the ten slowest are exact | Held |
| No process is counted twice, and a change between steps and ticks loses and doubles nothing | Held |
| Hosts' ticks agree | Held, to the 45 ms that the judge allows |
| A failure shorter than the rings costs no step. A longer one makes whole, marked gaps | Held |
| The budget is a hard cap | Held, but no trace came near it |
| A death costs only the step that it cuts short, and no tick. An absent rank is exactly zero | Held |
| `deaths` has each one's rank, time and region | Held for a program's own regions |
| A gap names the ranks that caused it, and `info` names the step of each end | **Broken** where rings overflow: 4 below |
| `info` and `report` say who died first, where and when | **Broken**: 2, 5, 6 |
| The steps before a crash are saved singly | Held if a rank dies first. **Broken** after a hang: 3 |
| A host can be given back, and aggregators can fail afterwards | Held, but for 1 |
| A lost host takes 1.3 s of steps | Held, to the 3 s that the judge allows. The loss was never amid other faults |
| Kept rows complete a trace, under `run` and with `close --rows`. After SIGKILL to all, `close --data` has every saved window | Held |
| SIGTERM to the job leaves every whole step | Held |
| Tracing survives the death of `run` | **Broken** if two stores are lost too: 1 |
| Stores of 1.3 can be upgraded one at a time under a job | Held |
| `close` never takes another job's rows, and warns of rows that are cut short | Held for the rows of `run`. **Broken** for those of agents that were started by hand: 7 |
| No figure counts an absent rank | Held in the viewer and for means. **Broken** in `diff`, `slowest` and exports: 8, 9 |
| Each attempt of torchrun gets its own trace | Held with the real torchrun on one host, through three restarts, and if a worker fails before it records |
| A CSV file is read as it was saved, or refused with the doubtful column's name | **Broken**: 10 |
| A GPU's time is marked | Held with a stand-in for the driver, asleep or spinning. **Broken** if it is loaded late: 11 |

These were not checked: the 1% and the 10 µs, the 5 s until a block is saved, runs of over 72 ranks, power cuts that drop unsynced data, full or damaged disks, wrong clocks, late agents, Slurm,
crowded stores, the names of sampled functions under faults, and the report's savings. A torchrun job that gains a node failed twice in torchrun's own rendezvous, so that is unchecked too.
Where ticks and steps mix, values after a gap of unknown length are not checked.

## What broke

| | What happened |
|---|---|
| 1 | With three hosts and none spare, a cut of 20 s moves a store beside another, and it stays there. Giving that one host back then stops all saving. If `run` has died too, nobody writes a trace or says so, though `close --rows` finds every step. It came in 2 trials, and 4 times of 4 on purpose |
| 2 | Once a dead rank's host has gone or its run is salvaged, the list of places says that it "died outside every region", while `deaths` has the true region. It came in 105 trials |
| 3 | A job that hangs and is then killed has its last steps in one window, of up to 231 steps. A crash with SIGTERM straight after it once had 6 |
| 4 | A rank that ended 214 steps "died after step 240". A gap of `process_died` named two ranks that lived |
| 5 | After `MPI_Abort` on one rank, "the first to be seen" to die was another, 5 times of 5. An unmodified rank that crashed in `write_output` "died in advect", where it usually was |
| 6 | After two early deaths, the rank that begins a crash is joined with those that follow 2 s later. One worker's death makes `run` say that "steps are being lost" |
| 7 | `close` joined two jobs' rows into one trace. Beside another job's stores it dropped the rows, but did not refuse them and said that it had used them |
| 8 | With half the ranks dead and the same work, `diff` gives "task -41%" and "In no region +900%". `slowest` lists absent ranks with 0 ns |
| 9 | An exported CSV file replays dead ranks as finished, and the report then invents a saving of 34%. JSON Lines and weights do not mark absence |
| 10 | Columns such as `mem (MB)`, `gpu %`, `loss` and `iter_total` were read as timers. The units of `forward (minutes)`, `forward (ms/step)` and `forwardTimeMs` were taken for seconds |
| 11 | A program that loaded the driver after 70% of its run got no mark, and nothing in `unseen` |
| 12 | Findings of a lost core "would save 0 ns", and dead ranks are "idle after finishing" |

## Wrong guesses

| What looked like a bug | What it was |
|---|---|
| `run` listened on loopback in some trials | A new link counts as running only after up to a second |
| In 10 trials a lost host's ranks had known deaths | A supervisor was started again between two kills, and kept its rows. The harness now removes the rings first |
| In 3 trials the file began with a gap of `out_of_reach` | The manual says so for stopped stores. The harness now runs the `close` that `run` prints |
| Ranks that stopped marking steps lost their time | The run had not turned to ticks, after a hang or in an outage, and the time was in their tails |
| Deaths were dated up to 83 ms late | The book has the moment before the exit, and the cores were busy. The judge now allows 0.5 s on that side |
| A lost host took 20 s of its steps | It was 20 s ahead of the others. The judge now counts on the run's clock |
| A sleep in the GPU's driver lost its function's name | The stand-in was built without optimisation, and a sleep in a plain function built so lost its caller too. With `-O2` the name was right |

## Changed tests

These were compared with 1134e43's by reading.

| Change | Verdict |
|---|---|
| The checks of `process_died` in `tests/faults`, `tests/sim` and `tests/bugs/ends` | Stricter. A death excuses one step, and later steps must be saved |
| `test_readers_agree.py` | Stricter, but it no longer asks for a profile without `steps` |
| The excuse of `clocks_apart` in the simulation | Narrow again. Its end is not checked if another gap follows, and no test plants a gap that is too long |
| Both orders of a host's deaths and its loss, the bounds on a saving's range, the wordings, PALS, rows in a rest, damaged golden rows, the deadlines | As strict |
| The damaged piece in `damaged_ring_header_drops_all_kept_rows` was moved after failures | As strict. The old place could belong to no step |
| Named tests in place of nine pinned seeds | Not shown to be as strict, since not all were seen to fail without their fixes |
| The golden rows of 1.1 and 1.2 are skipped on any other build of the C library | Weaker |
| Each test of the simulation still has 200 seeds, of which fewer now check a recovery | Weaker. With 320, seed 4186 fails |
| Calls that come every 7 s must lead to ticks by 142 s, and no longer by 130 s | Weaker |
| An old shared recorder under `--no-mpi` may go untraced | Weaker, and the changelog says so |

The first three of those weaker ones have since been restored.
